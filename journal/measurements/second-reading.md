# Second reading of the tests that changed since 0.2.0

A reader who wrote none of the changes compared 85c7974 with cdf38ad. The reader built and ran nothing. A developer then [ran the four rejected checks](#outcomes).
The commit is c63869c unless another is named. That commit is a squash, so reasons come from the journal and the tests' comments.

Of 646 test names at 85c7974, 22 are gone. None that remains has become an expected failure or a skip.

## Must be restored

If the old check fails, add it as an expected failure with a known issue, and keep the present one.

| Test | Old | New | Recorded reason | Why it is not accepted |
|---|---|---|---|---|
| `reversed_meter_vetoes`, now `reversed_meter_is_not_adopted_and_only_a_wrong_log_vetoes` | The derivation refuses a reversed meter, with no flag from the merge | Without a diagnosis, the test requires `Adopted` | The [fleet's prior was removed](../decisions/learner/own-log-policies.md) | The test fixes the unsafe result in place. By the code, a plant that gets a release before any merge has judged it has no diagnosis. This was not reproduced |
| `a_cliff_that_only_the_reward_shows_costs_little` | Shortfall < 30 | < 230 | [The region finds the cliff again in each condition](../decisions/supervisor/supervisor.md) | The plant and the 40 days are the same, and the limit on harm is 7.7 times as high |
| `a_plant_without_variation_approaches_its_constraint_and_measures_the_saving` | First day's deviation < 1.2 | < 2.5 | None found | The policy is now a hostile one, and 2.5 equals `MAX_UNUSED_RADIUS`. But no test found bounds the first day of a trial by the old limit |
| `test_a_trial_turns_insufficient_evidence_into_adoption_and_a_measured_saving` | 20 days of trial, then one night | 30 days, with a night after every sixth | None found; [only the change from 3 sites to 2](../bugs/fixed/supervisor/bug-advice-test-timing.md) has one | The same assertions get 50% more data and five nights |

### Outcomes

The four present tests remain.

| Old check | On the new code | Now |
|---|---|---|
| A reversed meter is refused with no flag | Fails. On the real programs, a plant that enrols after a night adopts a policy that adds 8.0% to its cost | Two expected failures; [open](../bugs/fixed/site/bug-late-site-adopts-reversed-meter.md) |
| Shortfall < 30 | Fails: 196 | An expected failure; [open](../bugs/open/bug-trial-exceeds-old-limits.md) |
| First day's deviation < 1.2 | Passes under the old policy: 1.00. Fails under the hostile one: 2.11 | Restored for the old policy, and an expected failure for the hostile one; [open](../bugs/open/bug-trial-exceeds-old-limits.md) |
| 20 days of trial, then one night | Fails: the plant adopts, but saves -20 where 0.2.0 saved 1,992 | An expected failure; [open](../bugs/open/bug-trial-needs-a-night.md) |

## Weaker or doubtful, but accepted

| Test | Old | New | Recorded reason | Accepted because |
|---|---|---|---|---|
| Reserved steps in the trial test above | Over 1/7 | Over 1/14 | [One block in 12](../decisions/supervisor/measured-savings.md) | It is the same fraction, 6/7, of the designed share, and the interval must still hold the truth |
| `sites_with_false_high_returns_do_not_hide_the_best_starting_policy` | 1 good operator of 22 | 2 | [Medians of three operators](../decisions/learner/robust-merge.md) | `the_first_policy_does_not_imitate_one_site` forbids the old behavior. The limit of 15 stays |
| `an_extreme_minority_does_not_set_the_direction` | One example | Deleted | A new aggregate | Two tests of 2,000 random fleets in `aggregation.rs` are stricter |
| `plant_without_variation_adopts_only_on_its_peers_evidence`, and the prior's part of two other tests | Adopts on its peers' evidence | May only run a trial | [The prior was removed](../bugs/open/bug-scores-below-release-0-2-0.md) | The new result is safer, and the lost saving is recorded |
| `invalid_evaluators_are_refused` | NaN and another format are refused | A wrong shape is refused | None found | NaN and `f32::MAX` must now leave the fleet's score intact |
| `score_is_the_negated_cost_…` | 0.003 on a gain of 0.02 | 0.01 on 0.1 | A new scale | The relative tolerance is smaller |
| `refused_candidate_that_beats_its_parent_lengthens_the_step` | Current rules | Ledger version 2 only | The gate now allows a recovery | The assertions remain, and the new rule has its own tests |
| `run_publishes_a_verifiable_chain_…` | Scores 101, 103, 102 | 101, 105, 104 | None found | The best version still leads the last by 1 |
| `test_worse_night_after_a_task_change_…` | Score -1000 | 1000 | Only its new name | A higher score is the harder case for withholding a release |
| `field_run_reports_each_estimate_beside_the_truth` | 3 sites, scale 0.1, 3 rounds | 4, 0.3, 20, with dither | None found | It keeps each assertion, and now requires a saving |
| `test_dashboard.py` | Scale 0.1; one `warning`; `error` if all candidates are refused; a list of tensors | 0.3; text only; `warning` if a release exists; their prefixes | [For the refused night](../bugs/fixed/cluster/bug-night-without-better-candidate.md) | Other assertions check that `warning` and that `error` |
| `test_bad_log_is_reported_…` (a9500c2) | 1 bad log, 4 uploads | 2 and 3 | [The test was wrong](../bugs/fixed/cluster/bug-test-expects-every-upload.md) | Every usable site is still required |
| `test_each_detected_fault_returns_control_within_the_step` | The next 3 steps | 3 steps whose advice differs from the stored value | Its comment | Rejecting the value that is in force changes nothing |
| `test_logs.py`, `test_onnx.py` | The shared policy advises live, and gives NaN for bad input | It never acts, and gives `is_valid` = 0 | [K16](../bugs/fixed/supervisor/bug-trial-bypassed-safeguards.md) | The new behavior is checked exactly |
| Three tests of units, and `expansion_is_bounded` | A stated unit is refused; 4 nested archives are refused | It is converted; 6 are | CHANGELOG.md; a comment | Converted values are compared exactly. The limit rose from 3 to 5 |
| `test_restarts_beside_a_dead_replica_…` and the fault campaigns | Default exclusion delay, 20 s | 20 s is set; the default is 300 s | [The longer wait](../bugs/fixed/cluster/bug-majority-waits-after-reboot.md) | The rules are tested as before. They no longer show the default's availability |
| `one_or_all_remaining_replicas_restart_…`, `restore_replaces_the_state_…`, the cluster tests | 1 s for all; one refusal text; no limit on parallel tests | 1 s for silent replicas; two texts; 8 at a time | [Load](../bugs/fixed/cluster/bug-exclusion-test-under-load.md), [overload](../bugs/fixed/cluster/bug-tests-under-overload.md) | The results that they require are the same |
| `test_restore_keeps_a_later_revocation_…` | No wait | Waits until sites hold the model | Its comment | A lost model has its own test |
| Fault test: `run` | Every kill needs a recovery | `--power-loss 0.5` | docs/fault-testing.md | CI's old campaigns keep 1.0. Use `--power-loss 1` to repeat a run of 0.2.0 |
| Fault test: clients | Any node; no revision | They fail over after a timeout, and send `Pessimist-Revision` | [J38](../bugs/fixed/cluster/bug-weakened-tests.md), [J40](../bugs/fixed/cluster/bug-late-operator-request.md) | Requests stay pending at the hung node, and two workarounds are gone |
| Checker: uploads after a restore | No `bytes_lost`; outcomes equal the upload lists | `bytes_lost` and bounds, where a restore may have lost the list | [restores.md](../decisions/cluster/restores.md) | A merged outcome may now not change otherwise, and a violation of the bounds is planted. None is planted for the new `bytes_lost` branch |
| Checker: a cancelled run's release | Never | If the run had ended before the restore | Its docstring | It needs evidence of that end, and a violation is planted |
| Checker: an old agent's upload | `malformed` is excused | `wrong_learner_version` is | None found | It applies only until the agents' upgrade |

The other deleted tests were renamed, moved, or removed with their code (`measure_until`, the clustered regression, and the learner's `finish_round`).
The assertion on `get_reachable_range` also went with its function.

## Four later changes

The last three tests did not exist at 85c7974, and their earlier forms were never committed. Only their present forms were read.

| Change | Verdict |
|---|---|
| Extracted helpers: `alliance.py`, control's `conftest.py`, `planted_violations.py`, `check_ledger`, and the Rust fixtures | Accepted. No assertion or planted violation was lost. `wait_for_release` compares the release, and two certificates expire by 1 ms, which is stricter |
| The wait in `tests/operations/test_shared_tags.py` | Accepted. Each poll still fails if the run ends, and the wait fails if the cost column is never named |
| No resident-size bound in `tests/test_log_memory.py` | Accepted. The address space of 350 MB also bounds the resident size, below the 400 MB of the bug. No test holds the documented memory figure, and no reason for dropping the bound was found |
| `advice_resumes_after_a_price_that_decreased_…`, 4 to 8 days (74ea718) | Accepted as a [recorded cost](../bugs/fixed/supervisor/bug-stale-bias-hides-loss.md), not as equally strict. Advice must still act on every step of the next 4 days |

## What was read

- **The whole diff** of the existing files in `tools/fault_test`, `tools/harness`, `crates/cluster-sim` and `.ci/run`.
- **Every hunk that removes a line** in `tests/`, `crates/*/tests/`, `tests.rs` and `crates/consensus/src/tests/`, with up to 31 consecutive added lines.
  `tests/test_faults.py` was compared line by line with itself and `planted_violations.py`, ignoring order.
- **Inline `#[cfg(test)]` modules:** the first 2,500 characters of each hunk that removes a line, and all removed lines of `policy_store.rs`.

Not read: most hunks that only add lines, new test files, binary fixtures, `benchmarks/`, `#[cfg(test)]` hooks in product code, and the product's defaults
on which unchanged tests depend. The reductions of the recovery model's state space were read, but not proved sound.
