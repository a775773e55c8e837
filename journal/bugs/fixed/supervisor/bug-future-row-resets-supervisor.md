# A resent row with a future timestamp reset the supervisor's budgets

**Found by** the tester of b65eb1c, which [restores the supervisor after a resend](../import/bug-overlapping-feed-hides-loss.md). It is a regression of that commit, and was in no release.

**Symptom.** Each query of a live feed returned one row dated a year ahead. Every 1,440 rows the budgets returned to their earlier state: 24 hours of violation in 12 days instead of 8,
and 33 hours of a 50% loss instead of 15. One row dated three days ahead, or a setback of the clock by a day, did so once if the queries overlapped.
In `control`, two setbacks of 12 hours into the same period gave 10 hours of violation instead of 7.

**Cause.** `RewindTracker` guesses from timestamps whether a rewind was a resend, and then discarded all that was spent since. Real steps can satisfy each of its rules.

**Fix.** A restored state keeps the larger spending of each budget, so a wrong guess refunds nothing. Whether a rewound step is charged now depends on its readings: its charge is reverted
only if an earlier row had the same timestamp, setpoints and constraints (for violations) or reward (for the loss). A rewind that continues after its newest row was repeated is real, and restores nothing.
All four cases now equal their controls on the real program.

**Rejected on paper.** The larger spending alone would charge a violation again for each long query. A timeout in system time does not hold in a feed that is faster than real time.

**Tests.** `no_sequence_of_wrong_timestamps_refunds_a_violation_or_a_loss`, and for the opposite error `a_revised_reward_in_a_long_query_does_not_charge_the_other_rows_again`.

**Cost.** Two hashes for each of a series' last 10,080 timestamps. A wrong guess still restores the earlier trust region and bias.

**Still open.** A resent step is charged again if it is older than those timestamps, or if its reward, constraints or setpoints are revised along with an observation. Only increases are kept, so noise adds up.
With three consecutive rewards revised in each step and a noise of 7%, harmless advice had a yearly debt of 7.1 of 26 after 12 days instead of -1.5, and a tester saw the short budget pause it after 15 to 18 days (three seeds).
Revising other readings, or one row per query, changed nothing.

**Expected failure.** `queries_that_revise_every_reward_charge_a_loss_once`.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. A step index is now charged once, and a future row is declined. `RewindTracker` and `ReceivedRows` are deleted. Tests:
`chunking_resending_reordering_and_restarts_change_no_decision_and_no_budget`, `no_sequence_of_wrong_timestamps_gets_advice_that_is_not_charged`.
