# An hourly feed stretched the accounts twelvefold

Case: `hourly-feed-stretches-accounts`. **Found by** a tester of the plant's live advice. With one row an hour and steps of five minutes, the journal had no reward, and 14 days lost 14%.

**Cause.** Each row was charged one step, and a reward needed two consecutive steps.

**Fix.** A row stands for the steps since the previous one, if the feed has recently had such gaps. Those steps get their held or metered rewards, or count as unknown, and violations, fallbacks and refills count them too. The case's loss is now 1.9%. [The decision](../../../decisions/supervisor/account-inputs.md) has the alternatives.

**Cost.** A second outage within a few rows of the first is charged as advised time, for at most a day. The trust region does not adapt under a sparse feed.

**Test.** `a_sparse_feed_is_charged_by_elapsed_time`.
