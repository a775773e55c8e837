# A quality flag was restored like a reading

Case: `quality-flag-is-kept-as-a-reading`. **Found by** a tester of the fixes, as a regression.

**Symptom.** With `missing_values = [0]`, the flag 0 did not replace 192, so the site trained on a flagged spike. A cleared flag `true` stayed.

**Cause.** The rules for absent readings applied to `quality_column`.

**Fix.** A flag is no reading. Only a null that is not in `good_quality` leaves a stored flag. See the [decision](../../../decisions/site/history-sources.md#one-set-of-rules-for-every-syntax).

**Test.** `quality_flag_follows_the_numbers_that_it_describes`.
