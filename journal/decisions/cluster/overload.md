# Overload: admission by a window, and one connection for each site

## Problem

On separate machines, 30,000 sites merged 81% as many uploads a second as 15,000, with two elections. A node admitted downloads by its core count and uploads by its memory,
so thousands of transfers filled the network's queues. The copies, Raft and the pings waited in those queues too, and sites took a busy node for a dead one.
