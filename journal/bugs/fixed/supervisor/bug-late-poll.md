# A late poll was recorded as the start of its step (late-poll-backdates-meter)

Found by a tester of release 0.2.0.

**Symptom.** A first poll 140 s into a step made two metered costs wrong by +46% and -39%, and caused a fallback.

**Cause.** Readings from up to half a step later got the step's start as their timestamp. Polls were not aligned with steps
either, so a long `poll_seconds` added such an error to every step.

**Fix.** The start of a step ends the pause between polls. A first poll that is late by over 1% of a step (at least 2 s) still
decides, but its row is `unavailable` and the supervisor gets no reward for the two steps. A delay of up to a tenth of a step
that equals the previous one is accepted, so that a slow connection still records. Skipping the decision was rejected, because
it costs control for a step and for the length of the task's lags.

**Tests.** `test_a_late_first_poll_is_not_recorded_as_the_start_of_its_step`, `test_the_start_of_a_step_ends_a_long_poll_interval`.

**Cost.** Each late poll loses the transitions that read its row. An observation that is itself a meter's difference is still
computed from the late reading for the live decision.
