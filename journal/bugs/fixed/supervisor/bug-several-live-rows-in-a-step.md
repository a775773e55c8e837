# Each live row counted as a step

Cases: `live-ramp-applied-per-row`, `trial-unmonitored-with-minute-feed`. **Found by** a tester of release 0.2.0.

**How it showed.** With one row a minute, a setpoint moved five times as fast as its ramp allows. A trial saw no reward: 0.2.0
ignored an 80% loss, and the supervisor declined every row.

**Cause.** Each row got a whole step's ramp, and replaced the supervisor's previous step.

**Fix.** `CurrentStep` groups rows into steps, and is stored. The supervisor observes a step's first row. Later rows are checked
and answered, but a ramped setpoint is held. A step's reward follows `reward_aggregation`.

**Test.** `crates/supervisor/tests/plant/feeds.rs`, `a_live_step_gets_the_rewards_of_all_its_rows`.

**Rejected on paper.** Scaling the ramp by the elapsed time allows 3.8 K in the first 15 minutes instead of 3. Steps on a fixed
grid split a jittered feed at the wrong rows.

**Cost.** A feed that is slightly faster than the step skips a ramp step now and then.
