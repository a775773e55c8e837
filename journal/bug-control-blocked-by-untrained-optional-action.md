# `control` never acted if it read an optional setpoint that the policy lacked (control-blocked-by-untrained-optional-action, partly open)

Found by a tester of the plant's side.

**Symptom.** `[control.read]` listed an optional setpoint that the exports lack. Without an output for it `control` refused to start, and
with one it acted in 0 of 50 steps.

**Cause.** The config required an output for each setpoint that is read, and the writer required the policy to set each output.

**Fix.** An optional setpoint can be read without an output: 50 of 50 steps. The outputs must still equal the policy's setpoints, and
the recorded reason now says so. With one `active` for all outputs, the plant would otherwise apply a stale value, and
writing back the value in force would freeze the plant's own control of it.

**Test.** `a_config_that_would_harm_the_plant_or_its_log_is_refused`.

**Cost.** When a later policy sets that setpoint, `control` is inactive until its output is added. A trial counts the steps with such a
mismatch as the policy's, like those with a failed write.

**Still open.** The controller records advice before the write, and the write's result never reaches the supervisor. So later derivations omit rows of
the plant's own operation. The expected failure is `test_steps_whose_write_failed_do_not_count_as_advised`; a mismatch takes the same path.
