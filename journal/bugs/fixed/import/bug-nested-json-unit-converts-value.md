# A nested object's unit converted the reading

Case: `nested-json-unit-converts-value`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** Attributes with kW and a nested rating in W divided the load by 1,000.

**Cause.** The last unit in the cell counted.

**Fix.** Only a key of the outermost object counts.

**Test.** `test_unit_of_a_nested_json_object_does_not_apply_to_the_value`.
