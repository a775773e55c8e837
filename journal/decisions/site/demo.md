# The demo's trial

## Problem

The demo must show a measured saving whose 90% interval excludes 0, within five minutes on two cores. With three trial periods of 20 days and a night after each,
its default fleet measured 3.2% (-0.1 to 7.7), although the advice truly saved 7.2%. It took 530 to 640 CPU seconds, which is the whole limit.

A night on these short logs pretrains again, and costs 140 to 230 CPU seconds. In three of four fleets, no later night released anything. A simulated day costs 0.3 CPU seconds.
So days are cheap and narrow the interval, while nights are expensive and do not.

## Options

Each cell is one run of `pessimist demo --seed N` in the dev profile, on a busy machine. Seeds 0 to 5 are tuning seeds, and 0 is the default.

| Trial | Nights | CPU seconds | Seed 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|---|---|
| 3 x 20 days | 4 | 530 to 640 | 3.2 (-0.1 to 7.7) | 3.5 (1.1 to 7.4) | 5.8 (3.1 to 9.8) | 6.4 (4.1 to 12.6) | | |
| 120 days | 2 | 400 | 4.7 (0.8 to 9.4) | | 7.0 (4.5 to 11.1) | | | |
| **180 days** | 2 | 440 to 500 | 6.2 (3.9 to 10.1) | 6.9 (4.4 to 11.6) | 8.1 (4.7 to 12.8) | | 7.6 (5.2 to 11.8) | 8.0 (5.9 to 11.5) |

## Decision

One trial of 180 days between two nights. The learner, the simulator, the estimator and the fleets are unchanged.
On [five new seeds](../../measurements/figures-of-0-4-0.md#the-demo), the lowest bound is 3.0%, and the longest run takes 210 s.

The longer trial also raises the mean. Probably the first days, with their small trust region and full dither, weigh less; the seasons differ too, and the two were not separated.
On seed 0, one of eight plants has no figure from day 120 on, and the demo states the number of plants in its mean.
