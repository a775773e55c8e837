# `policy withdraw` waited for a paused agent

**Found by** a tester of the site's agent, as a lead.

**Symptom.** While the agent was paused with the lock of `data_directory`, the command hung and the policy kept acting.

**Cause.** The command took that lock before it published the hold.

**Fix.** A withdrawal is first published in memory, where `advise` and `control` read it. The file is removed once the lock is free.

**Test.** `withdrawal_applies_while_a_paused_agent_holds_the_lock`.
