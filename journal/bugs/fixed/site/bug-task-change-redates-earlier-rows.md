# A task change gave earlier JSON rows the current time

Case: `task-change-redates-earlier-rows`. **Found by** a tester of the plant's tools.

**Symptom.** With rows without timestamps, the 24 rows after a task change were declined for their lag.

**Cause.** The replay stamped each line again.

**Fix.** A retained line keeps its arrival time.

**Test.** `a_replayed_json_row_keeps_its_arrival_time`.
