# Repeated meter failures counted as rests

**Symptom.** A meter failed three times in a similar way, or was dead at the log's start. The mean reward was -187 for a true -225.

**Cause.** The proposed limit was twice the third-longest constant period, or twice the longest if the log started with one.

**Fix.** A counter with over a tenth of the cost needs ten such periods, as a sensor does, or another counter that replaces it. A constant start is a rest only if the
counter has under half of the cost, another one works meanwhile, or it starts at under a quarter of its mean rate. A cost's rate that starts at 0 and then jumps
is an outage. `control` asks to confirm a counter's proposed `max_constant_seconds` of over 72 steps and four intervals.

**Wrong guess.** Dropping every constant start of the only counter failed `meter_faults_are_dropped`, whose boiler starts slowly.

**Cost.** A plant that stopped fewer than ten times in its log, and not daily or weekly, under a task without `running`, loses those rows until it declares the key.

**Limit.** Ten failures of similar length have the same readings as ten rests.

**Tests.** `repeated_failures_of_a_meter_and_a_dead_start_are_no_rests`. The control is `a_meter_that_rests_every_day_keeps_its_rests`.
