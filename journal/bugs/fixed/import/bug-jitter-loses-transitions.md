# A fine log with jitter lost transitions

**Found by** a tester who compared `check-log` with release 0.3.0. With a row every minute, up to 40 s late, 611 of 1,500 steps of 900 s gave a transition, against 1,346.

**Cause.** A step starts at its cell's first row, and a transition needed two starts that were one step apart within 1%. 0.3.0 searched for such a row, which moved the phase.

**Fix.** In a log that is finer than the step, the error may reach 5% of a step and three quarters of the rows' interval. A missing row therefore still drops its transitions.

**Cost.** A reward from a counter covers its real interval, which may be 5% longer or shorter than a step.

**Tests.** `a_fine_log_with_jitter_keeps_as_many_transitions_as_a_search_for_exact_steps`, and the two checks of 0.3.0 in `time.rs`.
