# An interrupted rotation destroyed keys (interrupted-rotation-locks-out)

Found by a tester of release 0.2.0.

**Symptom.** After SIGINT or a full disk in `cluster rotate-authority`, the operator's or the authority's key did not match
its certificate, and neither a repeat nor `cluster issue` worked.

**Cause.** Each key was overwritten before its certificate existed, and both commands had to load the damaged directory.

**Fix.** The rotation writes all files to `cluster/rotation.partial`, renames that to `rotation`, and then copies them into
place. Every later `cluster` command takes a lock and first completes such a copy. The commands read only the identity and
the addresses from a holder's directory, so they also repair a holder that 0.2.0 damaged. `cluster issue` signs before it
replaces another holder's key. Exchanging whole directories was rejected: NFS and mount points do not support it.

**Test.** `tests/operations/test_rotation.py`.

**Cost.** Space for a second copy of the keys. After an interruption during the copy, one holder's files may not load until
the next `cluster` command.
