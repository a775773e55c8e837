# One wrong hour in the log widened the loss budget 140-fold

Case: `logged-marker-widens-loss-budget`. **Found by** a tester of the plant's live advice. With an hour of -999999 in the log, a fortnight lost 38% without a pause.

**Cause.** Import dropped spikes of at most two rows, and the accounts' unit was a plain mean of the logged costs.

**Fix.** Import drops, with a warning, an excursion of any length that repeats one value above a month's cost. Independently, the cost reference leaves out hours that cost over 48 times the median day's mean. The case's loss is now 2.2%. [The decision](../../../decisions/supervisor/account-inputs.md) has the alternatives.

**Test.** `import_drops_a_repeated_marker_in_the_reward` and `wrong_rewards_in_the_log_widen_no_budget`.
