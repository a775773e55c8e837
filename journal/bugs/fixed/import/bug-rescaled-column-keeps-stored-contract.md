# A rescaled column that also rests at 0 kept its stored contract

Case: `rescaled-column-keeps-stored-contract`. **Found by** a tester of the fixes, also in 0.4.0.

**Symptom.** After a column that rests at 0 and 800 was multiplied by 1.05, its rows at 840 were dropped as frozen.

**Cause.** [A correction](bug-corrected-log-keeps-stored-contract.md) had to remove the runs at every stored value, and a factor leaves 0 unchanged.

**Fix.** `signals.json` has a timestamp for each value, and one revised value is enough.

**Test.** `rescaled_column_that_also_rests_at_zero_gets_a_new_contract`.
