# A quarter whose setpoints are logged with an offset

**Problem.** [Three of twelve plants with a shifted curve](../../bugs/fixed/learner/bug-quarter-with-shifted-curve.md) ruined the policy. The shift cannot be flagged: correct plants' curves differ by as much,
and no other site has logged the actions at which the loss appears. So the merge must stay safe in both fleets that fit the uploads.

Scores are single runs of `compare --no-check` with 12 sites and `--scale 0.1`. 0 is the best operator, and 100 the ceiling.

| Option | Shifted, tuning seeds 3, 6, 11, 13 | Clean `hard`, seeds 101 to 104 |
|---|---|---|
| Release 0.4.0 | Seed 6: -1099 | -9, 8, -35, 42 |
| A: perturbations reach 12 deviations | 22, -31, 3, -81 | |
| A and B: a quarter has at most half of the weight in the pull (**chosen**) | 28, -19, 30, -13 | 3, -11, -5, 34 |
| A and C: the first policy stays within 1.5 deviations of the other three quarters | 13, -18, 21, -46 | |
| A, B and C | 22, -22, 25, -13 | 16, -12, -15, 37 |
| That, with a third of the weight | 24, -16, 42, -12 | -1, -10, -33, 27 |
| A, B and C, with a fifth of the states given another state's disturbances | 23, -18, 19, -5 | |
| A, B and C, with input noise on the disturbances too | 18, -16, 24, -29 | |
| A and B, with C moving the first policy by at most 1.5 deviations | 24, -20, 28, -32 | |

**The wrong guess was C.** The first policy scored down to -1336, so it looked like the main cause. But the worst ruin comes late, and C adds nothing to the final score beside A and B.
It also lets badly run sites drag down a good quarter. On the valve task, with two sites at a margin of 4 and six at 32, the final cost is under 1 without C, 520 with it, and 14 with its bounded form.

Limiting every step to four deviations beyond the majority failed too: a clean fleet fell from 51 to 17.

**Through `local` and the fleet check,** the releases of seeds 6 and 2 score 6 and 29. Those of the new seeds 31 to 35 score 45, 30, 18, 9 and 22, and every correct plant saves at least 8%.

**Why it works.** At the correct plants the policy now settles nearer to their own logs. On seed 6 with A, B and C, it leaves less demand unmet than the best operator, so what it loses to that operator is caution.

**Only with declared roles.** On `hard`, whose roles are inferred, A and B made seed 0 decline from 51 to 44, and with a third of the weight from 53 to 35. That failed `policy_keeps_its_peak_score_without_a_check`.
The cause was not traced. So such tasks keep the earlier rules, and are not protected against a shifted quarter.

**Not measured.** 32 or 120 sites, and other tasks. Fleets of unlike plants keep the earlier rules.

## Tasks without declared roles

The best quarter logged its supply setpoint and supply temperatures too low. These are single runs of `compare --fleet-check --rounds 20` on `hard` with 12 sites.
A cell is the cost of the worst correct plant under the shared policy, against its own operator. No site policy lost at a correct plant.

With 5 K and no guard, seeds 6, 9301, 9302 and 9304 gave -14%, -7%, -7% and -13%. With 10 K, seed 6 gave -12%, and the others follow.

| Option | Seed 9303 | Seed 9306 | Seed 9307, held out | Clean seed 0, peak and end |
|---|---|---|---|---|
| No guard | +244% | +165% | Ruined in the expected failure | Declines by under 5 |
| B | -6% | +21% | | 51, 42 |
| A and B | +209% | +13% | | 51, 44 in the earlier runs |
| B at states where the quarter is 3 deviations from the next site | -6% | | | 54, 44 |
| The same at 4 | +20% | +202% | | |
| B for an action whose median distance exceeds 5 | -9% | +264% | | Declines by under 5 |
| B for all actions once one exceeds 5 | -4% | +19% | +373% | |

The clean fleet's distance is 3.8, and those of seeds 9303 and 9306 about 6, so the last two rows spare the former. But the last failed on the only held-out seed, and its cost to an honest separated quarter is unmeasured.
So it was removed; it is the commit "Try the majority's pull where a quarter's actions are separated". The bug is [open](../../bugs/open/bug-far-shifted-quarter-without-roles.md).

## Unlike plants

These runs had 12 rounds and a shift of 5 K. A policy with origins counts from each plant's own log, so a constant offset cancels. The cells are the worst correct plant's, with the shift and without.

| Fleet | Site policies | Shared policy with contexts | `policy.onnx` |
|---|---|---|---|
| `field`, 8 sites, seed 9301 | 0%, 0% | -3%, -3% | **+33%**, -1% |
| `buildings`, 12 sites, seed 9301 | +2%, +2% | +139%, +100% | +138%, +101% |
| `buildings`, 12 sites, seed 9302 | -8%, -5% | +652%, +652% | **+26%**, -2% |

So the shift does not reach the site policies, but it does reach the file without a context, which imitates the shifted plants too. No guard for that file was tried.
The two `buildings` fleets show [losses that need no fault](../../bugs/open/bug-shared-policy-on-unlike-plants.md#further-fleets).
