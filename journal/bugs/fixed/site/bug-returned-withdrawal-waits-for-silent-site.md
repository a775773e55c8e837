# A returned withdrawal reached no plant while a restore waited

**Found by** a tester of the unreleased 0.3.0: `returned-withdrawal-waits-for-silent-site`.

**Symptom.** One site returned a withdrawal that the backup lacked. A connected plant that had missed it kept the policy
for as long as a third site was silent, and `status` showed the policy as released.

**Cause.** The returned releases are stored aside until the restore ends, because their versions may be missing. Polls and
`status` read only the recorded ones.

**Fix.** Both read `list_known_releases`, which includes the returned releases if they hold a withdrawal or rollback.
Recording them at once was rejected: in a second restore, the first list to return may be from an abandoned history. For
the same reason, a site that has seen a version of a later epoch is not shown the list, and the result of the restore
replaces what an agent heard during it.

**A failed attempt** showed the returned release as the current one. The end of the restore can drop or change it, which
breaks P4, so the view has a separate field, `returned_release`.

**Tests:** `test_returned_reversal_applies_while_the_restore_waits_for_a_silent_site`,
`returned_releases_are_known_during_the_restore_if_they_undo_one` and `result_of_a_restore_replaces_an_abandoned_withdrawal`.

**Cost.** The list ends no long poll, so it takes up to 10 s to reach a plant.
A new withdrawal has [its own entry](../cluster/bug-withdrawal-refused-during-restore.md).
