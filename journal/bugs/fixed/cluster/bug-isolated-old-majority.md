# An old majority's work after an override (J11)

Found by a reader of the journal of release 0.2.0.

**Symptom.** Replicas that return after an override acknowledge commands, and lose them at their first contact with the new
epoch. Their state remained only in `consensus.discarded`, which no command read and the next discard deleted.

**Fixed while the new epoch is pending.** It [yields, or is repeated from the more recent log](bug-epoch-takeover.md), and
nothing is lost. Tests: `override_keeps_what_a_returning_majority_acknowledged` and
`override_continues_from_a_more_recent_log_that_was_stopped`.

**Open once both sides have acknowledged commands.** The old majority sees exactly what it sees when one replica is down,
when it must work. The survivor sees exactly what it sees when the majority is lost. Both may publish the same version
number, so the ledgers cannot be merged. `fork_after_an_override_keeps_the_commands_of_both_sides` is expected to fail.

The replaced state is now kept in `consensus.replaced-TIME` with hard links to its models, and `pessimist restore` reads it,
including the rest of its log. Tests: `replaced_history_stops_and_stays_restorable` and `tests/operations/test_epochs.py`.

**Cost.** Each restore or override leaves one ledger on each intact replica, and keeps its models, until an operator deletes them.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. A recovery that is not forced has over half of the sites, which then refuse the earlier cluster, so that it completes no round. The operator has new credentials. Test: `test_earlier_cluster_gets_no_site_that_has_reported_to_a_recovery`.
