# Shards

## Question for separate machines

Do 50,000 sites on three replicas and six shards take at most 8 s a round at 40 ms and 1% loss, also with faults at the peak? Does doubling the shards give
1.7 times the throughput? The nodes alone need 72 cores, and a node cannot hold the connections of more than 10,000 sites, so no machine with 32 cores can answer this.
