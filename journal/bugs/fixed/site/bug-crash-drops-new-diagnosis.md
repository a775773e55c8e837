# A crash during an installation ended a new veto

**Found by** a developer who looked for intermittent tests, by delaying the agent's `fsync` of `released/` by 1 s through `LD_PRELOAD`.

**Symptom.** `test_diagnosis_vetoes_the_policy_until_it_ends_and_survives_a_restart` timed out in 2 of 2 runs. It kills the agent once the installed record has the diagnosis.
Restarted without the cluster, the agent derived the policy again, without the veto.

**Cause.** The agent writes `released/` and then `latest/`, and at its start read the diagnosis from `latest/` only.

**Fix.** Without a hold, a diagnosis in the installed record comes first.

**Cost.** If `released/` alone returns from an earlier copy, its diagnosis applies until the cluster reports the current one.

**Tests.** `fault_survives_a_crash_between_the_writes_of_released_and_latest`, and the test above with the delay.
