# A marker in the reward disabled the loss account

Case: `invalid-reward-marker-disables-supervisor`. **Found by** a tester of the plant's live advice. After six rewards of -3.402823e38, a loss of 19% caused no pause, and the journal could not be read again.

**Cause.** Any finite reward entered the smoother, whose states became NaN. NaN exceeds no capacity, and JSON stores it as `null`.

**Fix.** A step that would lose or gain a month's cost has an unknown reward, also in the replay of an earlier journal. A loss account that was stored with `null` opens with the fortnight's budget exhausted. The case's loss is now 2.7 to 3.5%. [The decision](../../../decisions/supervisor/account-inputs.md) has the alternatives.

**Test.** `a_run_of_markers_causes_no_long_pause_and_hides_no_later_loss` and `a_loss_account_that_was_stored_with_nulls_opens_exhausted`.
