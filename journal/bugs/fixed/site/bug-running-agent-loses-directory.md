# A running agent drops its hold and history with its directory

Cases: `running-agent-loses-hold-and-history` and `running-agent-never-recovers-lost-directory`. **Found by** a developer who reran the cases of release 0.2.0 on 0.3.0.

**Symptom.** A plant holds releases, and `data_directory` is deleted while the agent runs. The agent installs the next release
despite the hold, and no history.jsonl exists. An agent that is restarted after the loss holds, and writes a history.

**Cause.** The history is opened and a replaced directory is looked for only at the start, while installing a policy
creates the missing directories. On 0.2.0 the agent hung instead, which was the case
`running-agent-never-recovers-lost-directory`.

**Fix.** The agent records the directory's ID and the history's inode at its start. It compares them every second, before each step,
and between reading the hold and installing a policy. If either differs, it executes its own command line again, so the checks of
the start apply. A restart inside the process was rejected, because a training thread cannot be stopped and would write to the new
directory. An exit was rejected, because an agent without a service manager would stay down.

**Cost.** Two small file operations per second and per step. The next release waits
in `latest/` for `policy approve` or `resume`, as after a restart, except in the case below.

**Tests.** `test_running_agent_holds_releases_and_rejoins_after_losing_its_directory` and
`test_running_agent_continues_the_history_in_a_copy_of_its_directory` in `tests/operations/test_agent_recovery.py`, and
`agent_installs_nothing_in_a_directory_that_replaced_its_own` in `crates/agent/src/policy_store.rs`.

**Remainder.** `running-agent-never-recovers-lost-directory` still failed: a plant that had never held a release stayed without a policy.
A running agent knows what the directory held, and still has the deleted history open. If it has seen no hold, diagnosis, supervisor state,
trial or recorded rows since its start, it now writes the history, `shared-columns.json` and the ID back before it restarts, so no hold follows.
An unmounted or renamed directory is not rebuilt, since its history still has a link. The new test also showed that a derivation created
a missing data directory again, in the way of its return; it now only reads.

Rejected: installing after any loss that left no copy of a hold beside the credentials. Those can be outdated or read-only, and the lost budgets
and advised periods would let the next policy move further. So a stopped agent's loss, and that of a plant with live advice, still cause a hold.

[The lease](../../../decisions/site/site-lease.md) has since replaced this rebuilding and its test: a deleted directory now always causes a hold.
