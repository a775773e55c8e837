# The cost of a site's night

## Problem

At 85c7974 a default night of 120 sites kept 32 cores 95% busy for 170 s, and the next night, with one more day of rows, took
155 s. The targets were a half, better a third, for the first night, and a quarter of the CPU time for a following one.

A profile of `compare --form field --sites 4` gave 10.2 CPU seconds a site on a busy Zen 5:

| Stage | Seconds |
|---|---|
| 40 rounds of rollouts and critic fits | 3.7 |
| The safeguard model | 2.4 |
| Three dynamics fits | 1.8 |
| The site's adaptation | 1.1 |
| Other preprocessing | 1.0 |
| Import | 0.25 |

A dynamics step has 11 MFLOP and took 92 microseconds, on a core that it shared with another thread. The kernels could therefore
not give a factor of three, and the work itself had to shrink.

Scores below are 0 at the best operator and 100 at the ceiling, from `compare --no-check` on tuning seeds. `standard` is
`--sites 12 --scale 0.6`, and `field` the sites' view with `--sites 12 --scale 0.7`. One run varies by about 5 points, so
differences of 2 between means may be noise.

## What a site keeps between nights

| Option | Outcome |
|---|---|
| Continue last night's networks | Not built. The result would depend on every earlier night, a corrected log would leave traces, and drift and lost plasticity could only be tested, not excluded |
| Reuse a fitted model until it is some weeks old | Not built. It would ignore the newest rows, which show the policy |
| **Pretrain on a period that rarely moves, and fine-tune every night** | Chosen |

The period's ends lie on a grid of an eighth of the log or less, and of 28 days at most with five-minute rows. The pretrained networks
are a function of those rows, and are stored under their hash. So the store is a cache: a night gives the same bits without it,
and night 365 is one fine-tuning away from a new network, like night 1. `compare` needs no state to match a cluster.

The costs: a first night builds the transitions twice, and with nights 7 or 14 days apart a quarter or a half of the sites pretrain
again, or more if the logs are under 230 days. A log with a drifting reward needs a time input, and is fitted from the start
every night. Folds had to follow from a row's time instead of its index, or the pretraining would have seen the fine-tuning's held-out rows.

| Change, by itself | With | Without |
|---|---|---|
| The pretraining period, `standard`, 9 seeds | 58.2 | 58.1 |
| Oversampling the new rows, the same | 58.2 | 59.0 |
| Oversampling, after three nights on the policy's rows at scale 0.1, 3 seeds | 56.5 | 55.0 |

## Dynamics steps

Wrong guess: over half of the second and third fits were discarded, so one fit should do.

| Steps | Held-out reward error on `standard`, in 1e-5 | `standard`, 6 seeds | `field`, 3 seeds | `district`, 3 seeds |
|---|---|---|---|---|
| 6,400 in two fits | 32 | 55.7 | 1 | |
| 16,000 in two fits | 19 | 58.6 | | 57.4 |
| 19,200 in two fits | 16 | 58.6 | -6 | 59.5 |
| The same with 64 units a layer instead of 96 | 22 | 56.7 | | |

Logs with little noise need the steps, and noisy ones overfit. 028d91b took 16,000 steps and a quarter of the rollouts, and scored 66
against 85c7974's 71 at 120 sites, so all three fits are back. Two of them are pretraining.

SOAP (028d91b, removed in 26570a8) was expected to need a fraction of the samples. With 1,600 steps of 512 rows its best learning
rate reached a reward error of 55e-5 at three sites. Adam reached 65e-5 on as many samples, and 39e-5 on three times as many, in about SOAP's time.

## Rounds

The critic is warm after a run's first round. So a rollout now continues over several rounds: shorter rollouts would not reach the
policy's own states, and fewer would leave the kernels' 64 lanes empty.

| Rounds | Rollout steps | Critic steps | `standard`, 3 seeds | `district`, 3 seeds |
|---|---|---|---|---|
| 40 | 256 | 400 | 62.9 | |
| 30 | 256 | 400 | 62.5 | 59.4 |
| **30** | **128** | **200** | | 59.1 |
| 30 | 64 | 400 | | 57.9 |
| 30 | 64 | 200 | 63.8 | 57.4 |
| 30 | 64 | 100 | 60.4 | |
| 30 | 64 | 100, at half the learning rate | 60.8 | |
| 40 | 64 | 200 | | 59.4 |

32 rollout steps with half the value steps lost 2 more points on `standard`. By their step counts, 30 rounds save a quarter of this
stage and the chosen row half of the rest. Tasks with terminal states or without disturbances keep the whole budget in every round.

## The same arithmetic in less time

| Change | Gain by itself |
|---|---|
| The agent keeps freed memory until a job on the log ends | A following night of 24 sites: 265 to 228 CPU seconds, and 2.8 to 1.1 million page faults, in one run each |
| Huge pages instead | 265 to 254 s, with the same system time; not kept |
| Minibatches read runs of 16 rows from a shuffled copy | Gathering and prefetching fell from 5% of a field night to 3% of a shorter one; not timed alone |
| The cloned policy uses 55,000 rows, and is skipped once the global policy is trained | 3% of the old night |
| The site's policy is derived with the run's learner | One import and one construction of the transitions less; not timed alone |
| k-means by a matrix product | Not timed alone. Seeding from a third of the rows as well let an outlier into a covariance, and was reverted |
| An expression is evaluated only when its inputs change | Within the noise of the profile |

## Result

[performance.md](../../../docs/performance.md) has the runs. A first night took 38 to 41% of 85c7974's wall time, which misses the third, and a
following night 21 to 23% of the CPU time of 85c7974's first. In the one run of a second night, 85c7974 took 9% less than in its first.
These include the cheaper safeguard model and the merge's changes. The networks' stages run at 40 to 50% of a whole core's nominal
arithmetic, so what is left is in the step counts and the safeguard model.
