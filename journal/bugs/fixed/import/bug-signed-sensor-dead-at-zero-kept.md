# A signed sensor that is dead at 0 is kept

Case: `signed-sensor-dead-at-zero-kept`. **Found by** a tester of the site's fixes. Release 0.2.0 has it too. It came back with the [fix for resting powers](bug-resting-constraint-declined.md).

**Symptom.** Import kept 3,000 zeros of a pressure with `min = -1`, each a violation of its constraint.

**Cause.** A constant 0 was normal for every signed sensor but temperatures and disturbances.

**Fix.** A signed sensor with a unit of pressure is frozen at 0 too, in import and in live rows.

**Test.** `a_signed_pressure_is_frozen_at_zero_but_a_signed_power_is_not`.

**Cost.** A signed pressure that really is exactly 0 for 72 steps counts as frozen, unless that is regular, [weekly](bug-resting-constraint-declined.md) or follows a switch-off. `min = 0` exempts it.

**What remained.** A sensor with neither a `unit` nor the role of a disturbance may still be dead at 0. Its declaration and its readings equal those of a signed power that
is off, which the earlier rule declined. The expected failure was `a_signed_temperature_without_a_unit_is_frozen_at_zero`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A signed sensor without a unit rests at 0 only if such runs have recurred and ended. `a_signed_temperature_without_a_unit_is_frozen_at_zero` passes.
