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
