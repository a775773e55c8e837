# A moved replica took itself for a copy of its superseded original

**Symptom.** A replica's directory was moved while the original was cut off, and the original returned. After its next restart, the moved replica failed with
"is a copy". The original waited for a third replica that was down, so a running majority committed nothing. A change of the timeouts also restarts a node's session.

**Cause.** The check for a duplicate looked at any report with the node's ID, although this node's recovery had superseded that process.

**Fix.** A recovered node's polls omit a report with its own ID and an earlier generation. That equals a lost reply, so it adds no unsafe behaviour.

**Rejected.** Ignoring the report only in that check: a majority of reports would then count one voter twice.

**Test.** `moved_replica_restarts_beside_its_superseded_original_while_another_replica_is_down`. Random stalls of up to 2.5 s found the bug.
