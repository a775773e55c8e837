# The promises with 2,000 sites and shards

A tester who wrote none of the code recorded what clients sent to dc2c047e and got back, and checked that with a checker of their own. The machine's load was 60 to 160.

Seven campaigns recorded 1,412,715 calls, 280,718 uploads, 1,734 versions and 576 releases. They had 93 faults of 28 kinds, with 80 reboots, 39 damaged disks and 7 recoveries.
Three had about 2,000 recording sites, shards, and two or three tasks. Two further nights replayed 2,000 sites with three shards, under 11 faults that lasted four rounds each.

| Promises | Result |
|---|---|
| The [five promises](../../docs/guarantees.md#the-promises) | Held in 13 million checks, apart from two known limits: upload records after a recovery from a backup, and an experiment's copies |
| A run continues beside a minority of faults; every upload has f+1 copies; shards | Held in the campaigns. **Broken** in the replayed nights and by scripts: [a shard's removal](../bugs/fixed/cluster/bug-shard-removal-leaves-one-copy.md), [its guard](../bugs/fixed/cluster/bug-restart-skips-last-holder-guard.md), and [sites that stayed with failed shards](../bugs/fixed/cluster/bug-unready-shards-trap-sites.md) |
| The cluster's other promises, and most of the administrator's commands | Held |
| Learning, import, the supervisor, privacy, and most of a site's promises | Not checked |
| Real power loss, and over 2,000 sites | Not checked |

The checker reported each of 39 planted violations in one of two histories; it misses that of a rollback's alarm if the history has a recovery.
Four of its reports were errors of the harness. Two of those corrections loosened it: 75 s instead of 15 s for two rounds after an inbound block, and 0.5 s of tolerance for the time of an alarm.
