# A price that fell during shadow mode hid a loss

Case: `price-change-in-shadow-hides-loss`. **Found by** a tester of the fixes to the accounts and savings. After three days of shadow mode at a price 40% below the log's, harmful advice lost 7.7% of a fortnight's cost instead of 2.8%. Release 0.4.0 did not have this fault.

**Cause.** Shadow mode had got its own journal, so real advice started from the log's price, and the loss looked like a gain.

**Fix.** If shadow mode has measured a later level that differs by over 5%, the own controller acts until the real accounts have measured theirs. See [the decision](../../../decisions/supervisor/account-inputs.md).

**Cost.** About four hours of advice after such a change. The journal's opening state has a new optional field.

**Test.** `a_price_that_fell_in_shadow_mode_hides_no_loss`.
