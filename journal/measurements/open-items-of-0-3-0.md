# Faults, misses and unread changes of the 0.3.0 work

The supervisor, site adaptation, the robust merge and restart recovery were written with these shortfalls. Tier 0 blocks CI, tier 1 loses data or
harms a plant, tier L breaks a promise about learning, tier 2 gives a wrong answer or a stall, and tier 3 is the rest. Figures without a link are
the authors' own, and were not measured again.

| Tier | Item | State |
|---|---|---|
| 0 | The gate refuses whole nights; 5bc6d82 had no second reader | [Fixed and read](../bugs/fixed/cluster/bug-night-without-better-candidate.md); [false refusals](../bugs/open/bug-fleet-check-prefers-early-version.md) remain at plants with a tank |
| 1 | Lying sites lower the published scores; a faulty quarter controls the check where few have evidence | [Mostly fixed](../bugs/fixed/learner/bug-false-evaluators.md) |
| 1 | 18 of 240 plants exceeded a bound in a year: the worst 14 days cost 11% more, and violations rose by 0.55 points | Open; see [hidden losses](../bugs/fixed/supervisor/bug-reference-error-hides-loss.md) and [residual violations](../bugs/open/bug-residual-violations.md) |
| 1 | Hostile policies cost 16.5% in 14 days and add 4.7 points of violations, since the cost reference errs for days | [Open](../bugs/fixed/supervisor/bug-reference-error-hides-loss.md) |
| 1 | A policy file overrides an operator's reaction to a fault: up to 1.24 points of violations | [Open](../bugs/open/bug-policy-file-overrides-operator.md); `advise` and `control` yield |
| 1 | A soft sensor on a setpoint hides a pump loss, and soft sensors ignore each other | [Open](../bugs/fixed/supervisor/bug-soft-sensor-hides-violation.md) |
| 1 | Undersupplying customers still pays in the bare reward, where no constraint is measured | [Fixed](../bugs/fixed/learner/bug-reward-pays-for-undersupply.md) |
| L | The shared policy cost +827% on `alliance`, and its score fell from 24 to 7 | [Partly fixed](../bugs/open/bug-shared-policy-on-unlike-plants.md) |
| L | First-night files save less than in 0.2.0, and `standard` scores lower at 12 sites | [Open](../bugs/open/bug-scores-below-release-0-2-0.md) |
| L | The fleet saves little more than learning alone or random critics | [Open](../bugs/open/bug-critics-and-site-policies.md) |
| L | The shared policy approximates a plant unlike all others; one Hopper seed loses | [Open](../bugs/open/bug-shared-policy-on-unlike-plants.md) |
| L | Honest plants beyond their optimum count as opposed | [Open](../bugs/fixed/site/bug-honest-plant-counts-as-opposed.md) |
| L | Pendulum has false flags | Not reproduced: one night on the example's default fleet flagged none of its 24 sites in any of 30 rounds |
| 2 | Power losses stall 6.5% of the time with three replicas and 23.5% with five; a partition that moves after 300 s can stall | [Open](../bugs/fixed/cluster/bug-majority-waits-after-reboot.md); [guarantees](../../docs/guarantees.md#restarts) gives the histories |
| 2 | A one-replica cluster needs `--sole-replica` after a reboot | The price of [its old disk's bug](../bugs/fixed/cluster/bug-old-disk-of-sole-replica.md) |
| 2 | A slow site makes a night 4.5 times as long | [Bounded](../bugs/fixed/cluster/bug-slow-site-lengthens-night.md) |
| 2 | The advice of a second process without a trial is not stored | Not reproduced |
| 2 | One unexplained round of 53 s; no fault campaign above 500 sites; availability not measured after the last failover change | Not reproduced |
| 3 | OPC UA certificate chains need a patched library | Open |
| 3 | The test of a cliff that only the reward shows allows a shortfall of 230 instead of 30 | [Open](../bugs/open/bug-trial-exceeds-old-limits.md); the old limit is an expected failure |
| 3 | Most of the work was read only by its authors; the year's figures predate the last changes of the merge, the gate and the savings | Three testers have run it since; the figures were not measured again |
| 3 | Three places rebuild a site's models, two tests share a driver loop, and `record_decline` parses a reason's first word | Left |

After the corrections of the supervisor, the year benchmark ran again at 62cc32b on `field` alone, with the seeds 201, 202, 204 and 205. Seed 203 was stopped for
lack of time. The 48 plants saved 6.2%, and the worst 0.1%. The worst 14 days cost 4.7% more, and violations rose by at most 0.04 points. Two plants exceeded a
bound, and none of 212 nights failed.

At 1c7819f, seed 201 ran for the whole year on two workloads. The other two were stopped for lack of time. None of 106 nights failed, and no plant exceeded a bound.

| | Mean | Best operator | Worst plant | Worst 14 days | Violations, points |
|---|---|---|---|---|---|
| `field` | -5.3 | -8.4 | -0.8 | +2.2 | +0.02 |
| `independent` | -8.6 | -8.2 | -0.4 | +1.1 | +0.09 |

The missed targets for speed, memory and savings are no bugs.
