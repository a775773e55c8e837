# Two sites with one path shared a lease

Case: `containers-share-one-lease`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** In containers with a common `/dev/shm`, one site's `resume` ended the other's withdrawal.

**Cause.** A lease was named only after the path and the owner of `data_directory`.

**Fix.** The files of the [lease](../../../decisions/site/site-lease.md) and the hold are named after the cluster and the site.

**Test.** `lease_hold_and_judgements_do_not_reach_another_site_or_cluster_at_the_same_path`.

**Cost.** `advise --live` and `control` must restart with the upgraded agent.
