# A site uploaded from 20 transitions (`upload-from-fewer-than-256-transitions`)

Found by a tester of release 0.2.0.

**Symptom.** A log file became unreadable without a change of size or time. The site trained on the remaining 21 rows and uploaded.

**Cause.** The minimum was checked on a cached analysis, and training used a later import. Reading the code showed a second way
below it: the coordinator may set `max_row_count` to 100, which on a log of short segments samples about 100 rows.

**Fix.** The analysis is redone if the import for training has another number of transitions, so the check and the heartbeat
describe the rows that are trained on. A sample grows until it has 256 transitions.

**Tests.** `test_log_that_shrinks_without_a_change_of_size_or_time_is_not_uploaded_from`,
`small_max_row_count_cannot_reduce_a_sample_below_256_transitions`.

**Cost.** A log that is too small is imported again at each attempt to train.
