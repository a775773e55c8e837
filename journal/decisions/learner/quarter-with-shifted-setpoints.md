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

**Not measured.** 32 or 120 sites, sensors that read low, and other tasks. Fleets of unlike plants keep the earlier rules.
