# A JSON cell's only unit was ignored if it was nested

Case: `wrapped-json-unit-is-ignored`. **Found by** a tester of the fixes. 0.4.0 read no unit in JSON.

**Symptom.** 0.9 MW was read as 0.9 kW beside `{"attributes": {"unit_of_measurement": "MW"}}`.

**Cause.** Only a key of the outermost object counted.

**Fix.** Without such a key, a unit in an object of attributes applies, and one in any other object is questioned.

**Test.** `nested_json_unit_is_applied_if_it_is_an_attribute_and_otherwise_questioned`.
