# `control` stayed active while the setpoint in force drifted past its limit

Case: `setpoint-in-force-ramps-past-limits`. **Found by** a tester of the plant's tools.

**Symptom.** A plant applied a wrong scale behind a ramp of 0.8 K a step. The setpoint fell to 60.8, against a limit of 80.

**Cause.** Each step widened the expected range to the current reading, plus a tolerance. A step's first poll was not checked.

**Fix.** Only a handover from the own controller widens the range, and from there it only shrinks. Every poll is checked. After a failure, the policy resumes when the setpoint is in range, or after a whole step of the own controller, so that repeated handovers do not add up either.

**Test.** The tests in `crates/control/src/in_force.rs`.
