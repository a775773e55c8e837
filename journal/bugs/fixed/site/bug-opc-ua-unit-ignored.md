# A node's `EngineeringUnits` were ignored

Case: `opc-ua-unit-ignored`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** °F was read as °C, without a question.

**Cause.** The source wrote no unit.

**Fix.** The rows have a `unit` column if a node states one, which import converts or refuses like any file's.

**Test.** `test_opc_ua_history_may_be_unordered_have_units_and_lack_a_source_timestamp`.
