# A slow connection lost recorded rows (slow-poll-loses-rows)

Found by a tester of the unreleased 0.3.0.

**Symptom.** With polls of 4 to 5 s, about a quarter of the rows were `unavailable`.

**Cause.** A poll in progress at a step's start delayed the step's first poll by a varying time, which [counted as late](../supervisor/bug-late-poll.md).

**Fix.** The pauses allow for the last poll's duration, so that no poll spans the step's start. A pause grows only within the heartbeat's
limit, so a poll of over about half of `timeout_seconds` can still be late.

**Test.** `slow_polls_start_a_step_within_two_seconds_and_keep_the_heartbeat`.

**Cost.** Up to one more poll per step.
