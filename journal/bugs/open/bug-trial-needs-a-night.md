# A trial at a plant without variation saves nothing before the next night (open)

**Known issue (a worse policy).** If no log has varied a setpoint, a trial saves nothing until a night has learned from its
dither.

**Earlier measurements.** In 20 days without a night, a test plant lost 0.06%, where 0.2.0 saved 6%.

**Found by** the [second reader](../../measurements/second-reading.md) of the changed tests. A developer ran the old workload. It is a regression from 0.2.0.

**Symptom.** No plant of `tests/test_advice.py` has varied its setpoint. After a first night, one runs a trial:

| Build and trial | True saving, in the reward's unit |
|---|---|
| 0.2.0, 20 days without a night, two sites | 1,992 |
| 0.3.0, the same | -20, which is 0.06% of the cost |
| 0.3.0, the same with the old test's three sites | -46 |
| 0.3.0, 30 days with a night after every sixth, two sites | 2,472 |

The plant still adopts after the next night. The old test fails at its bounds on the saving, which assume a positive one.

The Rust trial tests had changed for the same reason. Their shared policy used to point the wrong way (110 degC), and the trial still had to approach the
constraint. With that policy, the plant now stays within 1 K of its own controller, and loses 200 in 30 days and 250 in 40. The old cliff test required a saving of 2,000.

**Cause.** The trial of 0.2.0 learned its own offsets from the dither. Now it only dithers around the shared policy under the [supervisor](../../decisions/supervisor/supervisor.md), and
only a night learns from the dither. A policy that was trained on logs without variation has no direction.

**Attempt.** The trial's own decision path had [bypassed the safeguards](../fixed/supervisor/bug-trial-bypassed-safeguards.md), so a prototype proposed through the supervisor. It summed the dither's sign
times the relative loss, less the day's mean, over each hold. Where the site policy's gradient was 0 and those sums had a self-normalized score over 3.7, it requested the
trust region's bound in the saving direction. The expected failure then passed. Costs are in percent, from one run each of the [year benchmark](../../measurements/year-benchmark.md), with seed 1 and a night every 28 days:

| Plants | Without | With | Single plants |
|---|---|---|---|
| Fleets of 12, 84 days of replay: field / alliance / independent | -3.81 / -3.02 / -6.37 | -3.63 / -2.90 / -6.39 | Ten of 36 save less, by up to 0.95. All ten have a tank |
| The ten plants without variation, each `--alone`, 56 days | -2.72 | -3.45 | Six save more, by up to 3.4, and one 0.02 less. Violations rise by at most 0.02 points more |

It was not kept, because it overrides a fleet's policy that knows better. Probably a hold of two hours shows a tank's discharge as a saving.

**Second attempt.** The same search ran only if the version's [effect signs](../fixed/site/bug-late-site-adopts-reversed-meter.md) and the plant's own mean effects were all 0, which a key
in the site policy's metadata recorded. The expected failure passed. The Rust test plant, whose policy points the wrong way, saved 3,227 in 40 days instead of losing 250, with no violation.
Then 16 plants without variation ran `--alone`, once each: those of field and alliance with seeds 201 and 202, and of independent with 201. Nothing had been tuned on these seeds.

| Nights and duration | Without | With | Single plants |
|---|---|---|---|
| Every 28 days, 56 days | -1.48 | -1.51 | Eight save more, by up to 0.21. Two save less, by 0.16 and 0.08 |
| Every 7 days, 28 days | -1.42 | -1.40 | One saves 0.06 more. One saves 0.29 less, and one goes from -0.01 to +0.01 |

It was not kept, because it gains almost nothing on these plants and harms some. The daily offsets confirm the guess about tanks: at both tank plants that did worse in the first 28 days, the search held `tank_rate` below the
own controller's. With a limit that only the reward shows, 0.5 K below its own controller, the Rust test plant lost 743 in 40 days instead of 271.

**Best repair.** Exclude each action that a sensor integrates from the search, since a hold cannot show its lasting effect. That is untried, and would not help the plant near its limit.

**Expected failure.** `test_a_trial_of_20_days_without_a_night_measures_a_saving` has the old days, nights and assertions. It has two sites, because
three [depend on timing](../fixed/supervisor/bug-advice-test-timing.md).
