# Rollbacks during and after the upgrade from 0.1.0

**Found by** a tester of release 0.2.0: `rollback-fails-during-upgrade` and `rollback-revives-version-after-upgrade`.

**Symptom.** While a replica had 0.1.0, `releases rollback` failed with "the route ... does not exist". After the upgrade, it
released a version that had been rolled back under 0.1.0.

**Cause.** Ledger version 1 has no rollback command. Its client made a hold and an ordinary release, and the new build neither
did that nor recognized such a release.

**Fix.** The command makes the hold and the release while the ledger has version 1. `trace_rollback_targets` reads an
operator's release from that time as a rollback if it returns to a lower version that was released before. A missing route's
error now names the remedy, which is all that `releases withdraw` and `keys revoke` can do there.

**Tests.** `test_rollback_works_before_the_last_node_of_ledger_version_1_is_upgraded` and
`rollback_skips_what_a_rollback_of_version_1_undid`.

**Wrong guess.** A record's format byte does not tell which rules wrote it, since each value takes the oldest format that
holds it. The first run with a `release_outcome`, or the first recorded change, marks the end of version 1 instead.

**Cost.** `releases create` of an earlier release's lower version counts as a rollback if 0.1.0 made it, or 0.2.0 before its
first run ended. No command or record changed.
