# A recovery together with an earlier copy of a site lost the plant's withdrawal

**Symptom.** The cluster was recovered from a backup that predated a plant's hold, withdrawal or flag, and the plant's machine restarted with an earlier copy of its `data_directory`. The policy acted again.

**Cause.** Only the ledger and the site stored them. Either repaired the other, but not both at once.

**Fix for holds.** A new hold or withdrawal is a decision, which the site's 16 witnesses store with its roster entry. A recovery takes the one with the highest sequence number, and only if it restricts.

**Fix for flags.** Witnesses must not learn another site's flags. But the chain shows which run was the last, so the lease names it if its judgements are lost. A site that has rebooted, and
has no judgement of that run or a later one, is vetoed until the next merge.

**Rejected.** Holding every rebooted site until `policy resume`: after a regional power loss, that needs an engineer at each plant. Holds in the records that all sites store: they grow with the fleet.

**Tests.** `test_withdrawal_survives_a_recovery_together_with_an_earlier_copy_of_the_site`, `witness_returns_a_hold_unless_the_plant_has_ended_it`, and
`test_earlier_copy_of_a_site_waits_for_a_merge_if_a_recovery_lost_a_later_judgement`. The first had one site as an expected failure, which is the limit below, and now has a witness.

**Cost.** Each hold makes every site store its 17 roster entries again at its next poll. A rebooted site that missed the last run loses a day's savings.

**Limit.** No other site has polled since the withdrawal, and the cluster has no archive. Every disk that survives then has the same bytes as if the plant had never withdrawn its policy.
