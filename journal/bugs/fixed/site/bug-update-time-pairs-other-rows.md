# An update time could pair an expired row with a new one

**Found by** a tester of the site's programs, in 2 of about 600 random histories.

**Symptom.** After most rows had expired, a column `updated` became the merge key, and up to 236 stored rows were lost.

**Cause.** Of several times, the key had the one under which most keys recur. A corrected row's update time can recur in a new row.

**Fix.** Only unchanged rows count. If those do not decide, the earliest time does.

**Test.** `new_row_with_the_update_time_of_an_expired_one_does_not_replace_it`.
