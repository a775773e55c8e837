# Two rows with a future date hid an old log

Case: `future-rows-hide-old-log`. **Found by** a tester of the clients and connectors, in 0.4.0.

**Symptom.** `status` did not list a log that had ended 30 days ago.

**Cause.** The age followed the last row, and was clamped to 0.

**Fix.** Rows over a day ahead do not count, unless there are no others.

**Test.** `test_rows_with_a_future_date_do_not_hide_an_old_log`.
