# The report of `local` showed figures that the plants had not sent

**Symptom.** After `demo`, the report and "The last heartbeat" on the plant's page had other savings and releases at 2 or 3 of 8 plants.

**Cause.** One health had three sources. The agent sent a change with its next long poll, up to 10 s later. Another task wrote sent-health.json once
a second, sent or not. `local` stopped the agents before either, and computed the report from their files.

**Fix.** A changed health interrupts the long poll, and the heartbeat records what it is about to send. `local` waits until the cluster has each
plant's result, and the report shows that. It only corrects a policy that `local` itself removed after the agent had stopped.

**Rejected.** Waiting for the next regular poll adds up to 10 s to a night. A last heartbeat at SIGTERM delays each stop without a cluster, and
the replica that answers `local` may not have it yet.

**Test.** `test_report_of_a_night_shows_what_each_plant_last_sent`.
