# An OPC UA unit with a bad status counted as no unit

Case: `unreadable-opc-ua-unit-is-omitted`. **Found by** a tester of the site's programs.

**Symptom.** While a gateway started, a fetch stored rows without a unit, and import refused the log as ambiguous.

**Cause.** The status of `EngineeringUnits` was ignored.

**Fix.** The last known unit applies. Failing the fetch would stop a site whose server never sets that property.

**Test.** `test_unit_with_a_bad_status_is_the_last_known_one`.
