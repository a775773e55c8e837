# A data disk that is away for seconds costs the plant its policy

Case: `remounted-disk-loses-policy`. **Found by** a tester who reviewed 3d2d6bb, which caused it.

**Symptom.** `data_directory` is unmounted for 3 s. Afterwards its policy is removed, and releases are held as after a data loss.

**Cause.** The agent restarted within a second and gave the empty mount point a new ID, so the returning disk counted as a replacement.
The same early restart could write hold.json into a directory that `rm -rf` was still emptying, which made one test run fail.

**Fix.** A directory without its history or ID causes a restart only after 30 s. Steps and installations stop at once, as before, and a
withdrawal is repeated until the directory is back.
Accepting the earlier ID on its return was rejected, because the engineer may have withdrawn the policy in the interim directory.

**Cost.** An agent rejoins 30 s later after a real loss. A longer outage still needs `policy approve` or `resume`, and a removal that stalls
for longer can still delete the new hold.

**Test.** `test_running_agent_keeps_its_policy_if_its_directory_returns` in `tests/operations/test_agent_recovery.py`, and
`withdrawal_is_not_complete_while_the_disk_is_unmounted` in `crates/agent/src/policy_store.rs`.

**Remainder.** The first test failed once under load: an import during the outage created the directory again, so that it could not be renamed back.
Only the agent's start creates it now. `import_does_not_create_a_missing_data_directory` in `crates/agent/src/sharing.rs` shows it.
