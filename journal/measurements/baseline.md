# The baseline commit

Speed claims need a fixed point of comparison. It is `7f8e57a`, the first commit that builds and runs the whole job: 120
site processes and 3 replica processes over mutual TLS, a task that is not heating, and a leader killed during a round.
Its parent `f769f69` added `local`, but did not compile because of a concurrent change to enrolment.

## Measurement

`pessimist generate fleet && pessimist local fleet --output out`, release build: 120 sites, 51.3 million rows, 40 rounds,
seed 0. Three runs on an otherwise idle 32-core AMD EPYC virtual machine with AVX2.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Wall time | 105.2 s | 97.9 s | 86.4 s |
| CPU time | 2,956 s | 2,740 s | 2,398 s |
| First round, with import and model fitting | 10.8 s | 8.8 s | 7.9 s |
| Peak sum of resident memory, sampled each second | 13.2 GB | 13.1 GB | 13.1 GB |

All three runs gave the same policy. No round was refused, and the largest upload was 102,008 bytes.

| Avoidable cost on held-out weather | |
|---|---|
| Each plant's own operator | 146.89 |
| Median skilled operator | 123.11 |
| Best operator | 115.08 |
| **The released policy** | **108.97** |
| Ceiling | 103.19 |

The policy closed 51% of the headroom over the best operator, with 0.28% unmet demand against that operator's 0.07%. These
costs come from that commit's `evaluate`. The evaluation's warm-up was lengthened afterwards (see
[simulator.md](../decisions/learner/simulator.md)), so a comparison must score both policies with one version of `evaluate`.

## What the first runs showed

- The cores were 87% busy, so the arithmetic sets the night's length, and not the protocol.
- On a loaded machine the score on the reference check peaked in round 22, and was within 0.6 of that peak by round 13.
  Most of the night added nothing.
- A 12-site fleet had 15 of 40 rounds refused, and a 3-site fleet 29. The first merge was only safe with many sites.

## Wrong guess

The plan was to start from the textbook recipe (n-step twin critics and per-dimension advantages) and to expect a policy
near the best operator. The first learner that ran in the cluster already had the sites' dynamics models, so this baseline
is much stronger than planned, and ratios against it are correspondingly small.
