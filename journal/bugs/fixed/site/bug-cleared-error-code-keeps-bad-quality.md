# A cleared error code kept a row's bad quality

Case: `cleared-error-code-keeps-bad-quality`. **Found by** a tester of the fixes, as a regression.

**Symptom.** The source validated 200 rows and emptied their unused error code. They stayed bad.

**Cause.** Any restored number kept every bad flag of its row.

**Fix.** A flag counts only for the columns that it describes. If it turns good beside a received reading, the numbers that it had marked bad are not restored. A backup compares rows by the same rules. See the [decision](../../../decisions/site/history-sources.md#one-set-of-rules-for-every-syntax).

**Test.** `quality_flag_follows_the_numbers_that_it_describes`.
