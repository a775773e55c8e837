# A site that moved to a new cluster ignored that cluster's flag

Case: `earlier-cluster-hides-flag`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** A flagged policy kept acting.

**Cause.** The earlier cluster's judgement was still in `/dev/shm`, and had the higher round.

**Fix.** The files of the [lease](../../../decisions/site/site-lease.md) and the hold are named after the cluster and the site.

**Test.** `lease_hold_and_judgements_do_not_reach_another_site_or_cluster_at_the_same_path`.
