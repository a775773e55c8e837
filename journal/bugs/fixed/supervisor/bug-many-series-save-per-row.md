# Every series' step stored the state of all series

Case: `many-series-save-per-row`. **Found by** a tester of the fix for [live-state-lost-on-restart](bug-live-state-lost-on-restart.md), which caused it.

**How it showed.** With 500 series in one `advise --live`, each step took 10 s and wrote 1.3 GB.

**Cause.** The new step of any series made a save due, and a save writes all series.

**Fix.** Only advice with a ramp is stored at once. Otherwise a save is due after as many new steps as there are series, at an event, or after 30 s.

**Test.** `many_series_without_a_ramp_are_stored_once_in_a_step`.

**Cost.** With a ramp, the writes still grow with the square of the series count: that save keeps a restart from moving the ramp twice. A file for each series would remove it.
