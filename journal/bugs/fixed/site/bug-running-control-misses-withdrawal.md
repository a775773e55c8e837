# A running `control` kept a withdrawn policy whose file could not be removed

**Found by** a tester of the site agent.

**Symptom.** `active` stayed 1 in 24 of 24 steps after `policy withdraw` on a read-only data directory.

**Cause.** `LiveAdvisor::reload_policy` looked for a withdrawal only if the policy file had changed.

**Fix.** It also looks if the last check is 100 ms old.

**Test.** `a_running_advisor_follows_a_withdrawal_that_leaves_the_policy_file` in crates/supervisor.

**Cost.** Reads of a few small files, at most ten times a second.
