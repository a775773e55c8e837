# Rows that were dated in the future turned off two alarms

**Found by** a tester of the site agent and connectors.

**Symptom.** After three steps with a clock one year ahead, two days with 10% violations showed as "Violated in the last 14 days: 0%",
with no problem on the page or in the heartbeat. The problem "a sensor is frozen in the log's newest rows" was hidden likewise.

**Cause.** The log's greatest timestamp was taken as its newest.

**Fix.** Both checks also take the last row before the system time as an end of the log. Ignoring future rows was rejected: they are
the newest ones while a historian's clock is still wrong.

**Unchanged.** The derivation, the calibration and the learner select recent rows by count, so misdated rows displace only as many.

**Tests.** `rows_that_are_dated_in_the_future_hide_no_rise_of_violations` and `rows_that_are_dated_in_the_future_do_not_hide_a_frozen_meter`.

**Cost.** With future rows, the recent rate covers up to 28 days.
