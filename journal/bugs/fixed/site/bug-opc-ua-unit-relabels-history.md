# A node's new unit was applied to its stored history

Case: `opc-ua-unit-relabels-history`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** Old readings changed their value after `EngineeringUnits` changed.

**Cause.** The server gives only the present unit, and each response repeats it for old rows.

**Fix.** An unchanged reading keeps its stored unit.

**Test.** `unchanged_reading_keeps_its_stored_unit`.
