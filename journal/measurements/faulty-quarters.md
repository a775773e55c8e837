# First nights with a faulty quarter, and consecutive nights of 12 sites

Single runs with default settings and the fleet check. A score is 0 at the best present operator and 100 at the oracle. No fault-free site was flagged in any of the first nights below.

## First nights

`python -m benchmarks.faulty_quarters`, with 12 sites. *Before* is seeds 9501 to 9505, which showed four bugs: [flagged evaluators](../bugs/fixed/learner/bug-flagged-evaluators-refuse-gains.md),
[a hidden reward effect](../bugs/fixed/learner/bug-reversed-quarter-hides-reward-effect.md), [overheated buildings](../bugs/fixed/learner/bug-overheated-buildings-ruin-shared-policy.md) and
[wide explorers](../bugs/fixed/learner/bug-wide-explorers-outweigh-the-others.md). *After* is the held-out seeds from 9511. The two columns therefore have different fleets.

| Form | Quarter | Before | After | Before, three absent | After, three absent |
|---|---|---|---|---|---|
| `standard` | None | 59, 59, 52, 51, 63 | 65, 55, 50 | | |
| | Poor | 57, 45, 57, 46, 60 | 61, 55, 54 | 51, 56, 48, 50, 48 | 33, 49, 54 |
| | Reversed meters | 6, 44, 55, 44, 31 | 59, 56, 29 | 6, -3, 4, 51, -13 | 55, 56, 9 |
| | Blind | 54, 35, 60, 47, 58 | 42, 44, 28 | 55, 24, 60, 51, 53 | 61, 48, 28 |
| `hard` | None | 39, 2, 36, 23, -2 | 11, 23, 18 | | |
| | Poor | 38, -18, 37, 27, 9 | 24, 19, 17 | 19, 29, 4, 23, -16 | 7, 5, 9 |
| | Reversed meters | 40, 32, 43, 27, -31 | 23, 19, -15 | 27, 31, 28, 17, -110 | -36, 15, -37 |
| | Blind | -213, -314, -37, -164, -495 | -20, 6, 3 | -158, -395, -83, -268, -111 | -1919, 10, 12 |
| `field` | None | 33, 42, 40, 48, 51 | 27, 54 | | |
| | Poor | 26, 20, -51, 35, 43 | 0, 38 | 14, -13, 0, 18, 17 | |
| | Reversed meters | 31, 42, 48, 50, 50 | 38, 43 | 14, -23, 19, 11, 9 | |
| | Blind | 35, 50, 49, 55, 57 | 51, 56 | 17, 24, 23, -79, 26 | |
| `buildings` | None | 23, 75, 65, -441, 68 | -22, 27 | | |
| | Poor | -242, 68, 61, -370, 66 | 46, 73 | -139, -11, -30, -11, -798 | |
| | Reversed meters | 76, 75, -2, 71, 75 | 60, -17 | 48, 21, 11, 31, 2 | |

Afterwards, 48 of 56 fleets beat the best operator. With absent sites, `field` and `buildings` are scored without contexts, which those sites lack. One blind `hard` fleet of 120 sites scored 32.

## Consecutive nights

`python -m benchmarks.consecutive_nights --sites 12 --seeds 9601`, before those four fixes. Savings are those of the shared policy without a context, and of the site policies.

| Form, scenario | Largest rise in cost | Last saving | Fresh start |
|---|---|---|---|
| `standard`, absence | 0.0% | 23.6%, 0.7% | 22.9%, 0.7% |
| `standard`, growth | 0.0% | 23.0%, 0.7% | 22.9%, 0.7% |
| `standard`, correction | 1.3% | 24.3%, 0.7% | 22.9%, 0.7% |
| `hard`, absence | 0.0% | 19.9%, 0.6% | 19.9%, 0.6% |
| `hard`, growth | 0.0% | **17.5%**, 0.6% | 19.9%, 0.6% |
| `field`, absence | 0.0% | 5.9%, 7.2% | 5.9%, 7.2% |
| `field`, growth | 0.1% | **5.2%**, 7.4% | 5.9%, 7.2% |
| `buildings`, absence | 0.0% | 0.3%, 0.8% | 0.3%, 0.8% |
| `buildings`, growth | 0.2% | **-2.9%**, 0.8% | 0.3%, 0.8% |

No release was over 2% worse than the one before. After a pilot, the file without a context misses 90% of a fresh start's saving in three fleets. Fleets of 24 sites have not run.
