# A stored value that the response lacked got the response's quality

**Found by** the developers, with a probe of a tester of the fixes.

**Symptom.** A `[source]` emptied a reading that it had flagged as bad, and flagged the row as good. The stored reading was then imported.

**Cause.** The merge restored the stored number, but took the row's flag from the response.

**Fix.** The merge gets `format.quality_column` and `format.good_quality`. A restored number is good only if both flags are.

**Test.** `value_that_the_response_lacks_is_good_only_if_both_flags_are`.
