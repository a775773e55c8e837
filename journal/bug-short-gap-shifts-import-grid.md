# One missing row moved all later rows of a fine export off the multiples of the step

Case: `short-gap-shifts-import-grid`. **Found by** a tester of the site's tools. Release 0.2.0 has it too.

**Symptom.** A one-minute export lacked the minutes 0 to 3 once. The remaining 1,900 of 2,000 rows were then at minute 4, so a setpoint from minute 0 was paired with a
transition and a reward that mostly belong to the next one.

**Cause.** `select_chains` tried only the first multiple of the step after a gap. If that row or its successor was missing, the chain started between the multiples, and stayed there.

**Fix.** It tries the multiples in the next six steps too, as far as the other chain continues past them. A logger that changes its phase therefore loses no row.

**Test.** `a_fine_log_returns_to_the_multiples_of_the_step_after_a_short_gap`.

**Cost.** The steps across such a gap are dropped and counted. If seven steps in a row lack a usable row at their multiple, the chain stays off them until its next gap.
