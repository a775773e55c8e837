# `control` refused to start with the next task's output

Case: `prepared-setpoint-stops-control`. **Found by** a tester of the clients and connectors.

**Symptom.** No `site.toml` fitted both tasks, so a task change or a rollback ended the service and its recording.

**Cause.** Only the inputs of other tasks were accepted.

**Fix.** Their outputs are accepted too. The service records under either task, and acts as soon as the policy sets exactly the outputs.

**Test.** `an_output_of_another_known_task_is_accepted`.

**Cost.** While an output belongs to another task, the own controller acts, and `pessimist_reason` says why. One `active` tag covers all outputs, so ignoring the output would make the plant apply a value that nobody wrote, and copying the setpoint in force would freeze it.
