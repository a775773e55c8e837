# A second outage was charged as advised time

Case: `second-outage-exhausts-accounts`. **Found by** a tester of the fixes to the accounts and savings. Two outages of four hours, with two rows between them, paused advice for 48 hours. Release 0.4.0 did not have this fault.

**Cause.** One earlier gap was taken for the feed's period.

**Fix.** A period needs two earlier gaps in close succession. See [the decision](../../../decisions/supervisor/account-inputs.md).

**Cost.** One more gap of a sparse feed is not charged. A third outage in close succession still counts as a period.

**Test.** `two_outages_are_no_sparse_feed`.
