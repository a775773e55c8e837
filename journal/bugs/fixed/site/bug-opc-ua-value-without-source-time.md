# One value without a source timestamp stopped the fetch

Case: `opc-ua-value-without-source-time`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** No row was stored.

**Cause.** Only source timestamps were requested, and a missing one was an error.

**Fix.** Such a page is requested again with server timestamps, and the value gets that time.

**Test.** `test_opc_ua_history_may_be_unordered_have_units_and_lack_a_source_timestamp`.
