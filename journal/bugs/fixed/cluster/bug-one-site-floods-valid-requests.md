# One site's valid requests could more than double the others' rounds

**Found by** the fault `flood_from_one_site`, which sends every operation from one site. Beside its unread and repeated requests, the rounds took up to 2.5 times as long with three replicas, and 3.8 times with five.

**Cause.** A key's requests in progress had a limit, but their rate had none.

**Fix.** After a burst of 500, a site's key starts 250 requests a second on a node, and further ones wait. See [the bounds](../../../decisions/cluster/caller-budgets.md) for the figures.

**Test.** `only_a_sites_requests_beyond_the_burst_are_paced`, and the campaign `overload`, which asserts no duration.

**Cost.** A site's `audit` of a long history is limited to that rate.
