# A renamed export reset the supervisor

Case: `file-name-resets-supervisor`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** With a series column in the task, `series_from_file_name` and one export, advice resumed two steps after a violation once the export had
another name. The upgrade had the same effect.

**Cause.** The fix for `series-from-file-name-mismatch` gave live rows the file's name as their series, and supervisors and trials are stored by series.

**Fix.** Live rows without a series have the empty one again, and `control` accepts `series = ""` again. A log's only series uses the records of the
empty series if it has none under its own name (`find_record_name`).

**Rejected.** Clearing the name in import would have hidden the trial of a plant whose live rows state the file's name.

**Test.** `the_series_of_live_rows_does_not_depend_on_a_file_name`, `rows_without_a_series_belong_to_the_logs_only_series`.

**Cost.** At such a plant, the blocks of a lost trial state cannot be reconstructed from the dither, as in 0.2.0.
