# Second reading of the resampler's and the learner's tests

A reader who wrote none of the changes read the changed and deleted tests of `crates/import` and `crates/learn` from ec42743 to 88b5b7d.
Only the first row's old check was run on the new code. The commit is e27f795 unless another is named.

## Loosened, and not accepted

| Test | Old | New | State |
|---|---|---|---|
| `jitter_of_over_half_the_row_interval_is_no_missing_row` | 90 transitions without a key | 75; 90 with twice the tolerance | Restored; [fixed](../bugs/fixed/import/bug-jitter-loses-transitions.md) |
| `a_fine_log_with_jitter_beyond_the_tolerance_keeps_its_transitions` | At least 195 | 181 | Restored; the same bug |
| The property test of `row_agreement.rs`, and `rows_have_the_same_derived_observations_as_import_in_every_layout` | Local times cross the repeated autumn hour | They start a day later or earlier | Restored. A restarted feed now resends from two lines before that hour, where it was one, since a feed that starts in it is declined |
| `a_live_feed_tells_the_two_autumn_hours_apart` | Wide and long layouts, at three step lengths | Only the wide one | Restored. It found a bug: a constant tag's line in the second hour passed for a resend. Such a line now waits for the other tags |
| `a_live_feed_whose_interval_does_not_divide_the_step_has_rewards` | Each reward within 0.01 of -20, also at a reset | The mean within 0.6, and each one negative | Replaced. `each_reward_of_such_a_feed_is_that_of_its_own_interval` bounds each within 0.01 of its real interval's cost, also at a reset. A slow meter is still bounded only in the mean |
| `retry_only_under_the_fleet_check_resets_an_optional_sensor…` (abb287a) | Two rounds; the sensor still has an effect | One round; a weight is not 0 | Two rounds run again: under 2% of the effect remains, where it was 0. With a check, only the weights stay. The old assertions held because the joining plant was wrongly flagged, and so never trained the input |
| `a_policys_rows_do_not_lower_the_constant` (27077da) | A policy's rows leave a soft sensor's calibration unchanged | Deleted | Restored as `policy_rows_do_not_lower_the_limit_of_a_soft_sensor` |

## Loosened by the design, and accepted

| Test | Change | Accepted because |
|---|---|---|
| `assert_true_rewards` in `meter_updates.rs` | Each reward within 0.8, where it was 1e-4; up to 96 transitions may be lost | The counter is interpolated, not the reward. The sum is bounded, and live rewards must equal the log's |
| `counter_that_restarts_every_day_gives_no_positive_reward` | Over 1,750 transitions, where it was 2,500 | Each reward is now exact. The cost is 30% of such a log |
| `a_summed_reward_covers_one_step…` | Two of three feeds declare `interval_seconds`, and one is bounded only in its sum | A lost amount cannot otherwise be seen. The others are exact |
| `an_export_that_is_complete_without_a_file_for_each_day_ends_no_hold` | An export of weekdays needs `export_period = "none"` | It is ambiguous, and a warning names the key. Such a log needed no key in 0.3.0 |
| `relative_seconds_on_the_grid_are_no_spreadsheet_days`, `live_numeric_timestamps_have_the_unit_that_import_finds`, `one_day_with_a_two_digit_year_is_day_first` | An ambiguous time is refused | The refusal and the key are asserted |
| Five unit tests of `repeated_times.rs`, and three cases of the autumn hours | A feed that starts in those hours is declined until they end | `no_resent_row_is_misdated_in_the_autumn_hours` is stricter on dates |
| `every_row_is_used_or_counted`, and three tests of the phase in `time.rs` | A step may start late in its cell; one restart case moved | The grid is fixed, and `a_step_has_the_mean_of_its_setpoints_and_of_their_rewards` has that case |
| `only_an_unusual_zero_in_the_reward_is_suspect` | The case of a reward that is always 0 is gone | The other zeros are unknown at once |
| `frozen_sensors_and_feeds_have_a_problem` | A frozen feed is tested only without contracts | With contracts the documented limit is 576 steps, where it was 72 |
| `a_shared_file_that_cannot_see_the_load_errs_toward_the_margin_of_the_operators` (abb287a) | Deleted without a replacement | The feature was removed. `contexts.rs` tests the files with a context |
| Five other tests of `soft_sensors.rs` (27077da) | Deleted with the calibration at import | `critic.rs` and `barriers.rs` test its successor |
| `a_reversed_meter_is_flagged_in_a_fleet_of_two` (6521c79) | The expected failure is deleted | `test_fleet_of_two_adopts_only_with_a_verified_meter` tests the outcome |

## Expected failures that pass only with a new key

`a_complete_export_of_monthly_changes_keeps_a_month_without_a_change`, `a_missing_file_of_changes_at_varying_times_ends_a_hold`,
`a_row_without_a_change_of_the_ramped_setpoint_is_answered_at_once`, `a_held_feed_that_omits_its_zeros_has_rewards` and
`a_live_sum_with_a_missing_summand_is_unknown_in_an_irregular_feed` now declare a contract. Without it, the second one still keeps a stale setpoint, as `docs/signals.md` states.

The other changes are renamings, or as strict as before.
