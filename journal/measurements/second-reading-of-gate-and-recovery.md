# Second reading of the tests of the gate, the task bundle and `recover`

A reader who wrote none of 953e027, d9c5798 and b2498ee compared their tests with the earlier ones. The deleted Rust tests of restores, succession
and watched task files were compared by name and scenario only, and not assertion by assertion.

## Lost, and restored

| Old check | Replacement | Verdict |
|---|---|---|
| `false_losses_do_not_block_the_releases` | A tenth of the false loss, and half of the gain | Weaker. The old check fails |
| `minority_can_neither_…`, its refusal by 2 of 5 | 1 of 5 | Weaker. The old check fails |
| `arbitrary_evaluators_…`, 4 of 9 within 1.2 points | 1 of 6 within 1.2 points; 4 of 9 within the honest range | Weaker. The old check fails |
| `loss_of_the_median_plant_…`, 5 published rounds | 2, but none over 2% below the first | Stricter on the score, weaker on progress. The old check fails |

All four became expected failures of [one bug](../bugs/fixed/learner/bug-false-quarter-blocks-releases.md).

`forced_restore_continues_from_the_best_model_that_survives` had no successor as strict, and the behavior was lost. The test is back, and [the bug is fixed](../bugs/fixed/cluster/bug-recovery-continues-from-latest-model.md).

The test of a hung `TMPDIR` had no successor. It is back, and passes: the run now completes, where the node only reported the hang.

## Accepted

| Old check | Reason |
|---|---|
| `loss_that_remains_at_the_shortest_step_costs_five_rounds` | It required the exemption. Three expected failures of the 2% now pass |
| Watched task files, outdated and hanging task directories | A bundle is immutable. `reference_commands.rs` keeps the scenarios that installed software can cause |
| Noisy or drifting commands get new baselines | They now refuse the round, which the tests require. No better release is replaced in either |
| Five expected failures that a changed task keeps its score | The fall from 200 to 100 is now required to be a marked new start that cannot be released |
| Succession, attestations, signing keys, and backup tests that open a socket | The mechanisms are gone. `test_epochs.py` and `test_stolen_keys.py` test the authority that replaced them |
| A replica that a restore admitted, but that never started, may hold the last copy | Run on the new code, its setup cannot be reached: a recovered cluster waits for every listed replica |
| Fuzzed manifests get 400 or 409 | Fuzzed decisions get any status below 500, but must leave the chain unchanged |
| An abandoned restore yields to the working cluster | [Fixed](../bugs/fixed/cluster/bug-abandoned-restore.md) since |
| `test_false_returned_task_is_bounded_…` | Its route is gone. Tasks return in signed records, which the fuzz test covers |

## The deleted restore tests, read in full

Another reader compared each assertion of the ledger's `restore.rs`, `second_restore.rs` and `signing.rs`, the consensus crate's `succession.rs`, `test_late_site.py`, and the restore tests that were removed from
other files. Scenarios without a successor are now in the ledger's `recovery/scenarios.rs` and `recovery/earlier_releases.rs`. Seven behaviors had been lost with their tests.

| Old check | State before this reading | Now |
|---|---|---|
| `restore_begins_again_for_a_site_that_the_backup_lacks` | Lost. Its Python twin passed only if the later site won a race, and otherwise lost versions and a suspension | Fixed; the twin runs both orders |
| `restored_release_is_withheld_…_for_good_if_a_site_knows_a_later_one` | Lost. `releases resume` offered a release that may have been withdrawn | Fixed |
| `suspension_in_the_backup_outlasts_a_lost_enrolment_…` | Lost for a late site. The next enrolment made the site active | Fixed |
| `returned_list_keeps_a_token_from_after_the_restore` | Lost for a late site | Fixed |
| `revocation_ends_the_wait_for_a_site_that_the_backup_lacks` | Lost. `sites revoke` did not know the site | Fixed |
| `release_after_the_backup_returns_only_with_its_model` | Such a release now returns, and a rollback to it failed for good | A rollback skips it |
| `override_continues_from_the_most_recent_log`, and two variants | Lost | [Fixed](../bugs/fixed/cluster/bug-recovery-from-lagging-disk.md) |
| Waiting for suspended and re-enrolled sites, impossible and unreported outcomes, repeated rollbacks, withdrawals without versions or under a reused number, late sites after two recoveries, the first release's tokens, the active task | Kept, but unchecked | Checked |
| Signatures of manifests and lists | [Lost with their code](../bugs/fixed/cluster/bug-recovery-ignores-released-lists.md) | Fixed |

Accepted without a successor: attestations, whose mechanism is gone; races between restores and running replicas, since `recover` touches no replica and no replica follows another epoch; and a worker's
admission after a restore, which is now that of a new node. A forced recovery without any site records the nights since its backup as missed, which they may not have been.

`test_clearance.py` has a successor for each test of `test_late_site.py`.

## The lease's tests

| Test | Verdict |
|---|---|
| `test_site_lease.py` | Accepted. The refusals are checked by their causes, and beside a state in which the policy acts. They use the replay of `advise`; expiry is checked only in `policy_store/tests.rs` |
| `test_release_whose_task_a_restore_lost_…` | Accepted. It dropped the step in which a repeated release still lacks its task, since the chain now returns the run. The refusal itself is still required |
| `test_withdrawal_ends_only_while_both_directories_are_reachable`, `test_torn_outbox_…` and the rebuilding of a deleted directory | Accepted. The ledger has the hold, so the second copy is gone, and a missing state file now always holds |
