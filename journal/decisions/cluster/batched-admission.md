# Batched admission

## Question for an idle machine

Does batching bring an upload of 15,000 sites from 5.5 to 1.5 ms of CPU time, and what remains? The development machine is saturated, which distorts
both batch sizes and rounds. One machine with 32 cores holds three replicas of 8 cores and the generators.
