# Another quantity's unit in a JSON cell converted the value

Case: `other-quantity-json-unit-converts-value`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** 900 kW became 0.9 kW beside `{"properties": [{"name": "standby", "unit": "W"}]}`.

**Cause.** Only the key of the innermost object was examined.

**Fix.** A unit applies only if every container on its path is an object of attributes or `new_state`. Any other is questioned.

**Test.** `nested_json_unit_is_applied_if_it_is_an_attribute_and_otherwise_questioned`.
