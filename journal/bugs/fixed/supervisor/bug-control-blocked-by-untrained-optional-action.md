# `control` never acted if it read an optional setpoint that the policy lacked (control-blocked-by-untrained-optional-action)

Found by a tester of the plant's side.

**Symptom.** `[control.read]` listed an optional setpoint that the exports lack. Without an output for it `control` refused to start, and
with one it acted in 0 of 50 steps.

**Cause.** The config required an output for each setpoint that is read, and the writer required the policy to set each output.

**Fix.** An optional setpoint can be read without an output: 50 of 50 steps. The outputs must still equal the policy's setpoints, and
the recorded reason now says so. With one `active` for all outputs, the plant would otherwise apply a stale value, and
writing back the value in force would freeze the plant's own control of it.

**Test.** `a_config_that_would_harm_the_plant_or_its_log_is_refused`.

**Cost.** When a later policy sets that setpoint, `control` is inactive until its output is added.

## Steps without a successful write counted as the policy's

**Cause.** The controller records advice before the write, and the write's result never reached the supervisor. So the trial counted those blocks, and
later derivations omitted rows of the plant's own operation.

**Fix.** Advice is still stored first. If its write then fails, or the outputs differ from the policy's setpoints, the advisor returns to its state before the
decision and only observes the row. If that removes a block, the trial records none until a write succeeds. Keeping only the own controller's blocks would
bias the saving.

**Tests.** `test_steps_whose_write_failed_do_not_count_as_advised`, `a_trial_records_no_block_while_its_advice_cannot_be_written`.

**Cost.** A second save in such a step. A block in which an earlier step was recorded stays the policy's. So does a step whose write ended in a lost connection or
a crash, since it may have reached the plant.
