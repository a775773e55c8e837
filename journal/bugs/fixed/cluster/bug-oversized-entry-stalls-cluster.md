# One oversized request stopped all commits, also after a restart

Case: `oversized-entry-stalls-cluster`. **Found by** a tester of the guards of 0.4.0.

**Symptom.** 68 million empty `signed_texts` from a site, or a `task.toml` of 68 MB, became an entry that the leader could never send.

**Cause.** A message has at most 64 MiB, but a command had no limit, and the ledger checked its arguments only after the commit.

**Fix.** A command has at most 32 MiB, and a batch of proposals ends at 1 MiB. The lists of returned decisions are limited while they are parsed. See [the decision](../../../decisions/cluster/caller-budgets.md).

**Test.** `command_that_no_message_can_hold_is_refused_and_commits_continue` and `refused_requests_do_not_reach_the_log`.

**Cost.** None.
