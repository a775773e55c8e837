# A recovery can give a key to a revoked node

**Known issue (leaks and access).** A recovery from a backup that precedes a node's revocation can give that node a new key.

Cases: `recover-gives-key-to-revoked-node`. **Found by** testers of the fixes.

- `recover-gives-key-to-revoked-node`: The backup lacks the revocation.

**No fix was attempted, and there is no expected failure yet.**
