# The mean of a unit conversion with an offset needed approval

Case: `gauge-pressure-needs-approval`. **Found by** a tester of the fixes. 0.4.0 accepted such tasks.

**Symptom.** Sites refused `mean(pressure, 12)` with `pressure = reading / 100000 - 1`.

**Cause.** Clamping could change the value by over 16 units of the reading.

**Fix.** [A derived value is no longer clamped](bug-clamping-residual-selects-a-row.md) by that much, if it reads only inputs. A conversion of an observation still is, and its mean may still need approval.

**Test.** `mean_of_a_unit_conversion_needs_no_approval`.
