# History that is piped into `advise --live` spends the plant's budgets

**Found by** a tester of the site's tools. A regression against 0.2.0.

**Symptom.** After 30 days of history in which the own controller violated a constraint for 30 minutes a day, all 2,016 steps of the first live week got
"the violation budget is spent". 150 ordinary days spent the yearly loss budget, and a cheap history left a credit.

**Cause.** [Discarding a history](bug-live-dry-run-vetoes-policy.md) restored the advised periods and the trial's blocks, but kept the supervisor, which had
charged the own controller's losses and violations to advice that never reached the plant.

**Undone attempt.** The warm-up's copy of the advisor observed each row without advice, and discarding the history took its supervisors. Its tester found two worse bugs:

- `hourly-timer-underspends-violation-budget`: a timer sends 12 rows each hour, and the plant holds the last answer. Each batch counted as unadvised, and violations in a
  trial of 21 days rose from 31.7 to 149 hours.
- `accelerated-feed-erases-loss-budget`: with rounded or omitted setpoints, a 50% loss was accepted in 2,242 of 2,304 steps instead of 412.

This bug only withholds advice or leaves a credit, so the attempt was undone.

**Rejected on paper.** Restoring the initial supervisor would never charge a delayed feed that starts a process for each row.

**Expected failure.** `piped_history_counts_as_the_own_controllers_in_the_budgets`. `a_delayed_feed_with_a_process_for_each_row_is_charged_for_its_advice` covers one row
per process. No test covers a process for each batch, so a new attempt must check both feeds above. A first test for that never spent the budget, and was removed.

## Violations that the log lacks

**Found by** the tester of 0b22cec, which [charges violations under small offsets](bug-small-offsets-exceed-violation-budget.md). It is a cost of that commit.

**Symptom.** Under an adopted policy without a trial, a piped week had four violations of 2 hours by the own controller. Of the next 480 hours, 394 got "the violation budget is spent", against 0 before.
Two violations of 4 hours gave 418, and five of 1.5 hours during ignored live advice 376. After two days of ignored `mode = "advice"` with four violations, `control` acted in 0 of 24 hours instead of 24.
Shadow mode and a trial's control blocks prevented it.

**Cause.** `Exposure` counts a step as advised if advice was given, even if the plant ignored it. Only further violations of the own controller refund the charge.

**Why 0b22cec stays.** This only withholds advice. Without it, advice caused 34 to 36 hours of violation in 30 days; with it, 7.5.

**Not tried.** Taking `excess_fraction` from the initial advisor when a history is discarded would not help `control`, and risks the undercharged batches of the undone attempt.

**Expected failure.** `the_own_controllers_violations_in_a_piped_history_do_not_pause_advice`.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. A row older than `supervisor.max_delay_seconds` now gets no setpoints, and so no charge. `WarmUp` is deleted. Tests:
`history_and_future_rows_get_no_setpoints_and_spend_nothing`, `test_only_rows_of_the_present_get_setpoints`.
