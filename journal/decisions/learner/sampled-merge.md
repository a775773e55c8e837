# A merge whose work does not grow with the fleet

## Problem

At 85c7974 every critic ran at all 4,096 states, and the leader held and aggregated all of it: 0.4 MB a site, and 1.55 s from
seal to publication at 1,000 sites, 3.2 s at 3,000. The targets were 0.5 s at 1,000 sites, and 2 s and 1 GB at 10,000.

The floor is the policy fit: 2,000 dependent steps of 4.3 MFLOP, about 0.09 s on one AVX2 core at its peak. Unlike plants need
a second fit for the shared file, which waits for the first.

## Options

| Option | Verdict |
|---|---|
| Shard the states over the nodes | Not built. The total work still grows with the fleet, and every node must send to every other after the seal. |
| Fixed cohorts, each merged on a block of states | Not built. Per-site figures, such as an operator's rank, would be relative to one cohort. |
| Each critic at the states where it has the most weight | Not built. A site reports its own weights, so a minority could gather at the same states and be the majority there. |
| Each critic at a uniform random sample of the states | Chosen. |

The sample depends only on the seed, the round, the site's ID and the roster's size. So it is known when an upload arrives, and any
node draws the same one. The other per-site costs are bounded likewise:

- About 500 sites score the candidate. The others keep their mean effects, for the `opposite_effect` diagnosis.
- A site's two mixtures are resampled at the same rate as its states, since the pool takes at most 512 components.
- A cloning policy is reduced to its actions at the site's states.
- Every site is still diagnosed at the same 256 states. The peers' statistics are computed once for each state, not for each site.

Up to 200 sites nothing is sampled: at 577c54e, two nights of 8 sites gave the same parameters as before, bit for bit.

## Quality

`compare --no-check --rounds 20`, as a share of the headroom. First, how few critics suffice, at 120 sites and `--scale 0.05`:

| At 3e4cd46 | Seed 11 | 12 | 13 |
|---|---|---|---|
| All 120 critics at 4,096 states | 59.8 | 63.3 | 54.8 |
| `critics_per_state` 30 | 57.5 | 61.7 | 53.7 |
| `probe_count` 1,024 | 57.7 | 61.8 | 56.3 |

I expected the policy fit to average the sampling noise away, but 30 critics lose 1 to 2 points. The default of 200 leaves 120
when only a quorum reports. Second, 120 against 1,000 sites:

| Seed, scale, commit | 120 sites | 1,000 | 1,000, unsampled |
|---|---|---|---|
| 11, 0.05, 3e4cd46 | 59.8 | 55.5 | |
| 14, 0.03, before 797f29c | 50.2 | 51.8 (56.5) | 52.3 (57.2) |
| 15, 0.03, 779060f | 55.7 | 56.8 (60.8) | |

Seed 11 looked like a loss, but the best of 1,000 operators is a higher zero and the plants differ. The figures in parentheses
score the same policies on the 120-site fleet with `evaluate`. I had not kept the policy of seed 11.

## What it costs

A bound on a minority now holds within each state's sample. With 250 faulty sites among 1,000, their share exceeds 30% at 3.7% of
the states, and half with a probability of 2e-16. If only 600 report, all 250 among them, they have half at 2.3% of the states.
These are binomial figures, not runs. Each round draws new samples.

## Time and memory

`burst.py --networks default --form field --site-count 1000 --spread-seconds 2`, on 8 idle AVX2 cores. Each commit alternated
three times with 85c7974, on its own machine, and the second machine was about a fifth slower. Seconds, in rounds 3 and 4:

| Commit | Merge | Check | Seal to publication | Leader, MB |
|---|---|---|---|---|
| 85c7974 | 0.74-0.89 | 0.10-0.14 | 0.84-1.05, without the commit | 433 |
| 237fe08: the samples | 0.57-0.64 | 0.03-0.04 | 0.63-0.70 | 259 |
| 85c7974, second machine | 0.82-1.13 | 0.12-0.16 | 0.98-1.34, without the commit | 436 |
| 779060f | 0.44-0.62 | 0.02 | 0.50-0.69 | 196 |
| 779060f, 9,000 sites over 10 s, rounds 2 and 3 | 0.75-1.21 | 0.03-0.04 | 1.05-1.59 | 542 |

The samples gained less than I expected, because a site also ran at the states with its own constants, which doubled the votes.
That rule has since been removed. 779060f also has a quickselect median and no sort for the cap. Together with the removal they took the
aggregation from 0.73-0.94 to 0.44-0.54 core-seconds on a loaded machine; I did not separate the two. Summing the participations by state
in parallel doubled their CPU time, and was dropped. The runs at 9,000 sites were cut off after 100 s, with five of six rounds checked.

**The target at 1,000 sites is missed by up to 0.2 s**, and by up to 0.43 s in the round that fits the first policy. A merge of 120 sites
with one fit already takes 0.27 s on that machine. The next step would be to fit both networks to the same targets at once, which
changes the shared file and so needs its own measurements of quality.
