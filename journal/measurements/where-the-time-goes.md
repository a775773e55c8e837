# Where the time of a night with 15,000 sites goes

## Question

How long do 30 rounds with 15,000 uneven sites take on three replicas of 8 cores, and what do the replicas do meanwhile?
The development machine is saturated, so this needs an idle one. The smallest that holds the replicas and the generators has 32 cores.
