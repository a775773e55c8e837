# A step of the clock ended the fallback after a violation

**Found by** a tester of the site agent and connectors. Release 0.2.0 has it too.

**Symptom.** The system clock was corrected by an hour, in either direction, two steps after a violation. `control` wrote setpoints in 10
of the 11 steps that belonged to the plant's own controller.

**Cause.** A fallback was only a range of timestamps.

**Fix.** When a new step does not directly follow the previous one, the rest of the fallback is copied to its time. The original range
stays, because that time may be the wrong one, and a restarted feed repeats earlier rows. A monotonic clock was rejected: it survives no
restart, and says nothing about a feed's timestamps.

**Test.** `a_step_of_the_clock_does_not_shorten_a_fallback`.

**Cost.** A real gap looks like a step of the clock, so an outage during a fallback is followed by up to 11 more steps of it. After a
setback, the original range applies again when the clock reaches it.
