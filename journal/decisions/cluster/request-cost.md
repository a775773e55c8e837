# What a request costs a replica with 15,000 sites

## Problem

A round took 15.8 s against a limit of 2.2, and an upload cost the replicas 18 ms of CPU. [The table](../../measurements/where-the-time-goes.md) shows
overhead and queues, not arithmetic.

## Changes

- **[Segments](upload-segments.md)** for small uploads.
- **mimalloc for a node's blocks of at most 32 kB.** With mimalloc in every command, `check-log` under a limit of 350 MB of address space refused a log that had fitted
  (`test_values_with_their_own_timestamps_fit_or_are_refused`). So only a node enables it.
- **80 small uploads in validation and replication**, instead of 40. With 320, and four times the connections between nodes, the rounds were no shorter
  (2.8 to 4.1 s against 2.8 to 3.5 s, one run each). On a slow link between replicas, that queue would also outlast the hedge delay.
- **A poll waits at least 0.2 ms for each site**, up to a quarter of the liveness timeout. Polls of 20 s would need another way to notice a dead site.
- **Connections stay open** after a ping, and after an upload while a third of the descriptors is free. Before, both closed above 2,000 sites.
- **A model that is in use is served without the site's first round**, whose record lists the missing sites.
- **A node refuses new API connections at 95% of its descriptors.** With a paused leader and earlier pings, connections had used all 20,000, and blob writes had failed.
