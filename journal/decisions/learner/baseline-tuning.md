# Tuning the baselines

This entry describes the learner of 8f6ed58. [learner-bias.md](learner-bias.md) says what replaced it.

## Problem

A baseline with the method's settings can be a straw man. All baselines share the method's site learner, starting policy
and gate, so each was tuned for its own merge rule.

## Sweeps

Three sweeps of 50 to 60 nights ran as the site learner changed, each with `pessimist compare --sites 30 --seed 0` and
`--seed 1`. They varied the step size, the support limit, the pessimism, the local step count, FEDORA's temperature and the
parts of the policy step. The table is the last sweep, at ca9e1e1. A cell is the held-out score and the number of refused
rounds out of 40. The best operator scores -115.3 on seed 0. Bold rows have the best mean and are used in docs/results.md.

| Method | Settings | Seed 0 | Seed 1 |
|---|---|---|---|
| pooled | `{"step_size":0.1}` | -113.01, 0 | -112.94, 0 |
| **pooled** | defaults | -112.15, 0 | -113.48, 0 |
| ensemble | defaults | -107.63, 0 | -109.36, 0 |
| ensemble-mean | `{"step_size":0.1,"support_limit":10}` | -113.19, 5 | -116.57, 10 |
| ensemble-mean | `{"step_size":0.1}` | -116.52, 2 | -114.71, 10 |
| **ensemble-mean** | `{"support_limit":10}` | -114.36, 6 | -113.36, 22 |
| ensemble-mean | defaults | -115.36, 10 | -114.63, 12 |
| **ensemble-min** | `{"step_size":1}` | -118.12, 0 | -117.17, 0 |
| ensemble-min | `{"support_limit":2}` | -118.14, 0 | -117.27, 0 |
| ensemble-min | defaults | -118.14, 0 | -117.31, 0 |
| fedavg | `{"ablations":["barrier"]}` | -115.10, 26 | -117.57, 29 |
| **fedavg** | `{"ablations":["fallback","barrier","momentum"],"step_size":0.5}` | -115.53, 32 | -114.93, 34 |
| fedavg | `{"ablations":["fallback","barrier"],"step_size":0.1}` | -115.57, 29 | -115.22, 32 |
| fedavg | `{"ablations":["fallback","barrier"]}` | -115.44, 32 | -115.18, 33 |
| fedavg | `{"ablations":["fallback"]}` | -115.62, 31 | -115.25, 33 |
| fedavg | defaults | -115.18, 27 | -117.57, 31 |
| fedora | `{"ablations":["barrier"]}` | -110.15, 0 | -117.57, 32 |
| fedora | `{"ablations":["fallback","barrier","momentum"],"step_size":0.5}` | -115.31, 34 | -115.26, 33 |
| fedora | `{"ablations":["fallback","barrier"],"step_size":0.1}` | -114.41, 30 | -115.34, 26 |
| fedora | `{"ablations":["fallback","barrier"]}` | -115.20, 33 | -115.48, 33 |
| fedora | `{"ablations":["fallback"]}` | -115.17, 33 | -115.57, 33 |
| fedora | `{"value_temperature":1}` | -110.23, 17 | -117.57, 30 |
| fedora | `{"value_temperature":5}` | -112.33, 0 | -117.57, 32 |
| **fedora** | defaults | -110.15, 0 | -117.57, 33 |

Pooled training had 4 million rows and 4,000 dynamics steps, 256 rollouts, 1,200 critic steps and 4,000 policy steps a round.
In the first sweep, 160-wide dynamics models instead of 96 scored -110.4 and -113.3 against -109.9 and -114.1.

## Findings

- **The method's fallback is wrong for FedAvg.** A site pulls its policy toward its own log where it has no data, so the
  average is pulled toward the mean operator. Without the fallback FedAvg gains 2.3 on seed 1.
- **FedAvg learns, but converges to a compromise.** About 30 refused rounds looked like a bug, and I suspected that averaging
  the parameters after 250 local steps was the cause. With the gate off and a poor start on 12 sites, it rose steadily from
  -151.7 to -127.3, or to -123.7 without the fallback, where the best operator has -124.6. A tenth of the local steps gave
  -128.3, so the suspicion was wrong. The gate refuses because the starting policy, ranked by the check, is already better than that.
- **FEDORA depends on the seed.** It weights a site by the value that the site reports. On seed 0 it comes within 2.5 of the
  method, and on seed 1 no setting lifts it above -115.2. I did not inspect its weights; a reported value also reflects how
  easy the plant is.
- **The minimum hardly moves**, whatever its step size.
- **Pooled training is behind the ensemble.** It fits one dynamics model and one behaviour model to plants whose parameters it
  cannot observe. It is this learner on pooled rows, not an upper bound on what pooled data could give.

## The small pollution test

The test in `crates/experiment/tests/compare.rs` has 16 sites at scale 0.1, four with a wrong meter, on seed 7. It requires
the method to beat the best operator by two standard errors, and it failed until e7041f5: at ca9e1e1 the gain was 0.13 with a
standard error of 0.26. The learner's state weights were changed for small fleets, and the test passes as first written. Seed 7
therefore counts as a tuning seed.

## Every scenario, with an earlier learner

These scores are from commit d6ea067. They show that each pollution scenario hurts at least one baseline. `pooled` is one
learner on all sites' rows, with four to eight times a site's steps.

| Task | Seed | ensemble | fedavg | fedora | ensemble-min | ensemble-mean | pooled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no-poor | 101 | -109.2 |  | -116.2 |  | -113.9 |  |
| standard | 101 | -109.2 | -120.4 | -118.3 | -119.8 | -117.2 | -115.3 |
| standard | 102 | -111.3 | -120.8 | -116.9 | -120.3 | -117.9 | -115.0 |
| standard | 103 | -106.3 | -115.3 | -113.7 | -118.8 | -115.1 | -111.4 |
| poor-largest | 101 | -109.4 |  | -119.5 |  | -117.3 |  |
| poor-exploring | 101 | -109.5 |  | -119.5 |  | -114.7 |  |
| wrong-meter | 101 | -109.4 |  | -139.7 |  | -131.0 |  |
| byzantine | 101 | -109.0 |  | -123.6 |  | -123.6 |  |
| low-participation | 101 | -110.0 |  | -119.1 |  | -115.9 |  |
| slow-best | 101 | -111.3 |  | -113.3 |  | -120.5 |  |
| hard | 101 | -110.7 | -116.5 | -119.3 |  | -117.4 |  |
| pendulum | 101 | -147.5 | -148.4 | -149.3 | -155.3 | -150.1 |  |
| hopper | 101 | 3130.7 | 2369.3 | 2858.4 | 2552.8 | 3063.3 |  |
