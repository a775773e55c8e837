# With `[source]`, each step under `control` counted twice

Case: `source-and-control-count-steps-twice`. **Found by** a tester of the clients and connectors.

**Symptom.** 9,216 steps gave 12,670 transitions in two series.

**Cause.** The check that asks for `control.series` considered only `logs`.

**Fix.** It considers `[source]` too.

**Test.** `fetched_rows_need_the_name_of_the_series_too`.
