# An offline `resume` was undone by the withdrawal before it

Case: `offline-resume-is-lost`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** The cluster stored a withdrawal, but its reply was lost. A `resume` during the outage lasted only until the next poll.

**Cause.** Both had one sequence number, and the ledger wins a tie.

**Fix.** An unconfirmed hold lists the ones that it has replaced. If the ledger has one of those, the site sends its last command with the next number.

**Test.** `last_offline_command_wins_although_the_ledger_has_stored_an_earlier_one`.
