# No withdrawal reached a live process after a move of `data_directory`

Case: `live-advice-keeps-moved-directory`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** `advise --live` kept applying the withdrawn policy of the earlier directory.

**Cause.** Nothing ended the lease of the earlier path.

**Fix.** An agent's start and a withdrawal remove the site's leases under every other path.

**Test.** `test_agent_in_a_moved_data_directory_ends_the_lease_of_the_earlier_one` and `agent_or_withdrawal_in_a_moved_directory_ends_the_lease_of_the_earlier_one`.

**Cost.** Each start lists `/dev/shm` once. A copy of the site on the same machine stops the policy until the next poll of the original agent.
