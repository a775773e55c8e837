# A fast feed hid a candidate's short attempts

Case: `attempts-count-rows-not-steps`. **Found by** a tester of the staged releases.

**Symptom.** With 15 rows in each step of `advise --live`, 12 attempts of one step each raised no alarm.

**Cause.** [The alarm for short attempts](bug-harmful-candidate-spends-no-budget.md) counted each row as a step.

**Fix.** It counts the supervisor's steps, also those for which a sparse feed's row stands.

**Test.** `the_length_of_an_attempt_is_in_steps_at_any_row_rate`.
