# Second reading of the supervisor's, the filter's and the lease's tests

A reader who wrote none of the changes compared ec42743 with 88b5b7d. The old tests were not run on the new code.

## Not as strict, and without an expected failure

| Test | Old | New | Verdict |
|---|---|---|---|
| `test_true_gains_reach_the_lower_bounds_that_short_logs_give` | Expected failure: at most 1 plant below its bound | Deleted | Restore. The pages dropped the interval, but `summary.json` has it and adoption rests on it |
| `a_trial_records_no_block_while_its_advice_cannot_be_written` | No block and no advised hour | Only the hours are checked | Restore, or state it: by the code, such blocks now count as the policy's |
| `many_series_without_a_ramp_are_stored_once_in_a_step` | 1 save for 20 series | Deleted | Restore as a benchmark: each current row now stores all monitors |
| `operators_who_vary_their_setpoint_and_ignore_the_advice_widen_no_trust_region` | The task has a constraint | It has none | Needs a case with the constraint |
| `no_sequence_of_wrong_timestamps_…` | No refund of a violation or a loss | Violations only | Needs the loss again |
| `a_drifting_sensor_of_a_slow_constraint_…` | Expected failure with the defaults | Passes with `settling_hours = 18` | The default's case is only a documented limit now |
| `advice_continues_at_a_plant_whose_own_controller_violates_as_often` | Over 75% advised, no setting, also in a trial | With `violation_percent = 2.1`, no trial | Accepted as the price of no refunds. The trial's case is lost |
| Random and scheduled gaps of a constraint | Nothing spent at up to 15%, no setting | No pause at one a day, or at a declared or logged rate of up to 5% | Accepted, likewise |
| A failed sensor | Nothing spent | Up to an hour of its own allowance | Accepted, likewise |
| `a_violation_beyond_the_sensors_range_is_reported` | No setting | `violation_percent = 5` | Accepted: it tests the report |
| `violations_under_ignored_advice_do_not_spend_the_budget` | Expected failure | Deleted | Accepted: docs/control.md says that all advice is charged |
| `ordinary_states_are_answered_…` | 1,000 of 1,000 | 600, and no interruption | Accepted. But `count_interruptions` also excuses an overdue measurement |
| A new price with its reference | No pause | None after 2 days | Accepted. The docs promise about one day |
| A copied-back policy at prices 0.5, 0.7, 0.85 | Loss < 6%, 4.3%, 3.5% | < 4%, no case, < 4% | Accepted |
| `processes_with_one_policy_share_its_journal`; the meters' advised fraction | 48 hours; of all steps | 40 hours; of those outside baseline blocks | Accepted: five blocks in six |
| An operator's setpoint jump | Non-strict expected failure: no sudden loss | One is allowed for 24 steps | Accepted |
| A meter that becomes hourly | Gets advice | Only with a declared contract | Accepted: the loss's bound stays |
| `offset_shrinks_before_a_period_with_a_small_margin` | Offset < -2.0 | < -1.5, with larger logged steps and an unmeasured constraint | Accepted: the old plant has a new closed-loop test, < -2.0 and 0.2% violations |
| A pump loss without a usable soft sensor | Every row keeps the bound | All but the first | Accepted |
| A constraint on the time or on earlier rows | The file is valid | It is never valid | Safer, but such a file gives no setpoints |
| A receipt of an unknown upload; a torn outbox; unreachable credentials | A hold; a hold; `resume` fails | None | Accepted: tests of the lease cover the withdrawals that these protected |
| `test_running_agent_rebuilds_a_deleted_directory_…` | A lost directory without local state keeps its policy | It is always held | Accepted: safer, and `audit` is still checked |
| A flag's end | When the cluster answers | After one more run | Accepted: safer |

## Loosened, with the old bound as an expected failure

A coarse meter's advised fraction went from 0.9 to 0.7, and an unaligned meter's loss from 3% to 5%. [Both are fixed since](../bugs/fixed/supervisor/bug-noise-pauses-advice.md).

## The fault test

- `find_advice_errors` excused baseline blocks and a spent allowance from a3f348d to f251aec, and is now as at ec42743.
- Its workload avoids both instead, with `unknown_reward_percent = 100` and `settling_hours = 1`. It also sets `PESSIMIST_CLOCK=feed`, under which the journal is
  not synced. So no campaign checks a block, an account or the journal's durability.
- **Loosened:** a valid installed file had to give advice. Now it must not if the lease omits it, and the omission is excused by *any* later withdrawal or rollback,
  even one that came after the row. It should require one that had been requested before.

## As strict or stricter

The other tests of resent, revised and piped rows became the property test in `journal.rs`. The expected failures for hidden losses, the own controller's violations
and read-only or copied directories now pass with their bounds.

Only the names were read in `test_clearance.py`, `test_site_lease.py` and `policy_store/tests.rs`. The deleted inline tests of `crates/agent`, and the benchmarks, were not read.

## Restored since

The checks of revoked advice, of the saves for many series, of ignored advice with a constraint, and of a loss under wrong timestamps run again. The last three are
rewritten for the journal, and no second reader has seen them.
