# One future timestamp stopped a trial for good

Case: `trial-stuck-after-future-timestamp`. **Found by** a tester of release 0.2.0.

**Symptom.** After a first row that was years ahead, 1,000 of 1,000 correct rows were declined.

**Cause.** The oldest stored sample was trusted, and a declined row never replaced it.

**Fix.** Already fixed by the supervisor of 0.3.0, which compares a row with a confirmed time only. The case gives 423 `ok` and
569 `baseline`, as without the trigger.

**Test.** `one_wrong_timestamp_changes_no_later_advice`, where the wrong row is not the first.
