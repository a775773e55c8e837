# `cluster create --from-backup` issued credentials under a revoked name

**Found by** a tester of the operator's tools. Release 0.2.0 lacks the option.

**Symptom.** After `keys revoke operator operator`, the recreated operator's commands were all refused.

**Cause.** The names `operator` and `monitor` were fixed.

**Fix.** A name that the backup has revoked gets the first unrevoked number, as in `operator-2`.

**Test.** `test_recreated_directory_has_an_operator_that_the_backup_has_not_revoked`.

**Limit.** The command cannot know a revocation that is newer than the backup (later-revocation-locks-out-operator, found by the fix's tester). The refusal asks for new
credentials, and docs/recovery.md names `cluster issue`.
