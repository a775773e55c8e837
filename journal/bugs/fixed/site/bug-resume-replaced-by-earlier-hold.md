# `policy resume` could succeed and leave the site held

**Symptom.** Just after an upgraded agent's first contact, `policy resume` exited with 0, but the hold stayed and the site installed no later release.

**Found by** one failure of `test_next_night_continues_the_chain_and_can_be_rolled_back` on a saturated machine. The site's `state.json` had the hold with sequence 1, confirmed.
The cause below was inferred from that file and the code, and was not reproduced.

**Cause.** All changes between two confirmations share one sequence number, and the ledger's hold wins a tie. The command applied its change and then read the hold again, in order to send it.
If the agent received the confirmation of the earlier hold between those two steps, the command sent that earlier hold, and took its confirmation for its own. `policy approve` after an
unconfirmed withdrawal had the same race. A hold or a withdrawal is stricter, and survives the tie.

**Fix.** The command is repeated if the hold that it reads does not reflect it. The second attempt has the next sequence number.

**Test.** Since [a later fix](bug-offline-resume-is-lost.md), the confirmation of an earlier hold no longer replaces a command. `last_offline_command_wins_although_the_ledger_has_stored_an_earlier_one`
forces this order: a hold, a `resume`, the hold's confirmation, and then the read.
