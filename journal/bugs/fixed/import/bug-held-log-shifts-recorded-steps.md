# With held values, a recorded step got the next step's setpoint

Case: `held-log-shifts-recorded-steps`. **Found by** a tester of the plant's tools.

**Symptom.** Beside an export with a phase of 240 s, 26 of 28 recorded steps moved by 240 s, and 89.5 became 82.78.

**Cause.** With all columns held, no sample could start a step.

**Fix.** A recorded row always can. Preferring it to an equally complete exported row failed: a sparse recording beside a complete export then kept 101 of 139 transitions.

**Test.** `a_recorded_row_starts_its_step_on_the_grid_of_a_held_export`.
