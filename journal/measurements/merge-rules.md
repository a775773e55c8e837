# The merge's rules, and faulty quarters

Scores are 0 at the best operator and 100 at the ceiling, from single runs of `compare --no-check`.

## Each rule by itself

Each row turns one rule off, at dfb6e988, for 20 rounds with 12 sites. The clean fleet is `standard` with `--scale 0.2` and seed 403. The faulty one is seed 73000 of
`unmetered-shortfall --dominant-faults`, with one noisy log. Both are tuning fleets, and differences under 5 are noise.

| Without | Clean | Faulty | Why the rule stays |
|---|---|---|---|
| Nothing | 52 | 40 | |
| The cap on one site's weight | 63 | 38 | One missed faulty site would set the policy |
| The range penalty | 59 | 40 | `hard`, seed 1, falls from 12 to -1 |
| Shrinking distant gradients | 56 | 41 | Four sites overshoot a test task |
| The veto of 70% | 52 | 40 | It bounds what a quarter can do |
| The shared range | 52 | 43, after -2258 in round 5 | The fleet check would release that version |
| The dispute | 52 | 40 | It repairs that overshoot, and others that the range misses |
| The other actions' distance in a weight | 56 | 43 | Not shown |
| The narrower return at distant states | 55 | 43 | A policy recovers after a night of wrong logs |
| The least weight of a return | 54 | 39 | Not shown |
| The distant states' error | 50 | 43 | Not shown |
| A critic's own error in the bound | 52 | 41 | Not shown |
| Perturbed states | 52 | 41 | Not shown |

No rule was deleted. Two equal-plant fleets do not show that a rule is unneeded on `benchmarks/tasks`, which were not run. The five rows without a reason are the candidates.
Size detection stays too: a task without constraints has no other way to compare plants whose sizes differ 100-fold.

## Faulty quarters

The seeds start at 31000, and were chosen before the runs. All use `--scale 0.1` and 30 rounds. The earlier build is e6e0d263, and the later one has the votes of
[noisy logs](../bugs/fixed/learner/bug-noisy-site-disables-shared-range.md), [confounded sites](../bugs/fixed/learner/bug-narrow-majority-outvotes-dithering-sites.md) and
[clear effects](../bugs/fixed/learner/bug-offline-quarter-beside-poor-explorers.md).

| Scenario | Sites | Seeds | Before | After |
|---|---|---|---|---|
| `poor-largest` | 12 | 16 | 43 (24 to 58) | 43 (22 to 59) |
| `wrong-meter --dominant-faults` | 12 | 16 | 40 (13 to 57) | 41 (12 to 55) |
| `unmetered-shortfall --dominant-faults` | 12 | 16 | 41 (18 to 53) | 41 (16 to 53) |
| `poor-exploring --absent 3` | 12 | 16 | 22 (-39 to 50), three below 0 | 29 (-21 to 56), two below 0 |
| `poor-largest` | 24 | 5 | 61 (46 to 67) | 60 (44 to 65) |
| `wrong-meter --dominant-faults` | 24 | 5 | 59 (47 to 63) | 58 (47 to 62) |
| `unmetered-shortfall --dominant-faults` | 24 | 5 | 48 (40 to 58) | 48 (41 to 59) |

Both builds flagged 77 of 78 wrong meters and no other site. Four of the later build's 79 runs ended over 5 points below their score in round 10 or 20, by up to 18. No fleet of 120 sites was run.
