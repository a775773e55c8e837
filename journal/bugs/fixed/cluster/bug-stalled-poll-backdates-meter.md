# A poll that stalled after it had read the clock was recorded as its step's start (stalled-poll-backdates-meter)

Found by a tester of the plant's side.

**Symptom.** With one request delayed by 8 s, a row held a reading from 8.1 s after its timestamp.

**Cause.** The rule for a late poll (`bug-late-poll-backdates-meter.md`) saw only the time at which the poll began.

**Fix.** The delay now ends when the last sensor is read. The bound on a steady delay still applies to the poll's start, so that a
link whose every poll takes over a tenth of a step keeps recording.

**Test.** `stalled_read_is_not_recorded_as_the_start_of_its_step_but_a_steadily_slow_one_is`.

**Cost.** On a link whose reads take over 1% of a step (at least 2 s), the first row after a start is `unavailable`.
