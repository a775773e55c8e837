# The report for a period

## Problem

An alliance could read only each plant's whole trial, in percent. A board needs a year's money, energy and CO2.

## Decisions

**A metric is another reward.** The task's expression replaces the reward, the log is imported again, and the same estimator measures it. Dividing the money by a price would be wrong
under changing prices, and for pumping. The cost is one import for each metric, only at sites that share.

**Sites share monthly totals with their errors.** Months add up exactly, and each draws its own baseline blocks, so variances add, and the allowances for carry-over are summed. Daily totals would allow any
period, but come close to a log. So the alliance's periods are whole months, and a plant's own report takes any days.

**The totals are in the ledger, and not in the heartbeat.** Three quantities of 25 months are about 13 kB of JSON, which is two seconds of each poll at 50 kbit/s. Heartbeats are also lost in a restart,
so a report would miss the sites that are offline or revoked. The table is not in the chain of decisions, and agents send theirs again in each epoch.

**The consent is `share_costs`.** Such a site already sent its total every night, whose differences are the monthly ones.

## Limits

A month that was shared stays if the site later withholds its figure. A recovery can lose the months whose rows a site has deleted.
