# A stored value that the response lacked got the response's unit

Case: `kept-value-gets-new-unit`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** After a conversion from l/s to m3/h, 100 stored values in l/s were read as m3/h.

**Cause.** The merge restored the number, but not the unit cell beside it.

**Fix.** If a row lacks a stored number and has another unit, all its readings and that unit stay as stored. See the [decision](../../../decisions/site/history-sources.md#a-source-changes-a-unit).

**Test.** `value_that_the_response_lacks_keeps_its_stored_unit`.
