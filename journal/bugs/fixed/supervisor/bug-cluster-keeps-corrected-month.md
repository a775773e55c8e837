# The cluster kept a month that the site had corrected

Case: `cluster-keeps-corrected-month`. **Found by** a tester of the fixes to the accounts and savings. After a site had deleted eight hours of wrong readings, it showed -47 EUR, and the cluster +163 EUR. Release 0.4.0 did not have this fault.

**Cause.** The guard against rolling exports refused every shorter month.

**Fix.** It applies only to the oldest month of an update, which is the one that such an export shortens. The others may be up to a day shorter. See [the decision](../../../decisions/supervisor/sum-of-months.md).

**Cost.** A correction that drops rows of that oldest month, or over a day of another, still needs a renewed consent.

**Test.** `months_outlast_the_rows_that_a_site_deletes`.
