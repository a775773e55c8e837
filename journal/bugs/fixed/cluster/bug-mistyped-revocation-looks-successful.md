# `keys revoke` reported success for a mistyped name

**Found by** a tester of the guards. With a misspelt name, or a viewer's name as an operator, it printed "Revoked", and the intended key still worked.

**Cause.** `cluster issue` works offline, and nothing recorded the names that it had granted.

**Fix.** It records them in the cluster directory's `authority/issued-identities.txt`. `keys revoke` says when it knows no such key, and lists the known ones.
It still revokes the name and exits with 0: a key from an earlier release, or from another copy of the directory, is in no list, and a refusal would leave a stolen one valid.

**Test.** `test_revocation_of_an_unknown_key_lists_the_known_ones`.
