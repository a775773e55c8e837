# A sensor's gaps rolled back a good candidate

Case: `unreadable-sensor-rolls-back-candidate`. **Found by** a tester of the staged releases.

**Symptom.** A constraint had no reading in every 20th step, within its allowance. The candidate was rolled back for "a sudden loss or a violation".

**Cause.** [The alarm for short attempts](bug-harmful-candidate-spends-no-budget.md) counted every fallback.

**Fix.** Only a sudden loss ends an attempt. Violated and unreadable constraints are charged in full to their allowances, which include the plant's declared rates and raise their own alarm.

**Test.** `test_unreadable_constraint_within_its_allowance_rolls_back_no_candidate`.
