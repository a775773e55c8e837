# A second recovery forgets the first one's seal

**Known issue (stalls and crashes).** If `recover URL` fails after it has sealed the archive and `recover BACKUP` follows, the seal can remain when the earlier cluster returns.

Case: `second-recover-forgets-pending-seal`. **Found by** a tester of the fixes.

**No fix was attempted, and there is no expected failure yet.**
