# One failed write at a site stalls a round until its timeout

Found by the tester of the site's programs.

**Symptom.** After an agent could not write its upload once, a run with one site made no progress, although the disk worked again.

**Cause.** The agent skipped the round after any problem in training. A round that needs the site for its quorum then waits for
`quorum_timeout_ms`, by default 15 minutes.

**Fix.** After a storage error the agent tries the round again if it is still open. The delay doubles from 1 to 60 s until a round succeeds,
because each attempt trains again.

**Test.** `test_agent_repeats_a_round_whose_upload_could_not_be_stored`.
