# A timestamp in the future suspended the supervisor

Cases: `future-timestamp-suspends-supervisor`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** After one row that was 9 hours ahead, the policy acted on 90 of 90 steps at three times the cost.

**Cause.** Every row before the latest timestamp counted as repeated, so it got setpoints but was not observed.

**Fix.** A row is repeated only if its time and observation match one of the latest 288 observed steps. Declining repeated rows
was rejected, since a restarted feed sends them.

**Test.** `a_loss_is_detected_after_a_clock_that_was_ahead`.

**Cost.** About 3 kB of state for each series. A repeated row whose lags differ is observed twice.
