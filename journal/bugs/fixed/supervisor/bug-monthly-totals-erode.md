# A rolling export eroded the cluster's monthly savings

Case: `monthly-totals-erode`. **Found by** a tester of the users' commands. Six deletions of 23 hours took a stored February from 28.0 to 22.2 days.

**Cause.** A month was replaced by one that was up to a day shorter than the stored one, so the tolerance accumulated.

**Fix.** From ledger version 6, the oldest month of an update never replaces a longer one. [The decision](../../../decisions/supervisor/sum-of-months.md) has the alternatives.

**Cost.** A correction that drops rows of that month replaces it only after the site has ended and renewed its consent.

**Test.** `a_rolling_export_never_shortens_a_stored_month`.
