# A trial at a plant without variation saves nothing before the next night (open)

**Found by** the [second reader](second-reading.md) of the changed tests. A developer ran the old workload. It is a regression from 0.2.0.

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

**Cause.** The trial of 0.2.0 learned its own offsets from the dither. Now it only dithers around the shared policy under the [supervisor](supervisor.md), and
only a night learns from the dither. A policy that was trained on logs without variation has no direction.

**State.** No fix was attempted. The trial's own decision path is gone, and had [bypassed the safeguards](bug-trial-bypassed-safeguards.md). A repair
would have to propose its offsets through the supervisor.

**Expected failure.** `test_a_trial_of_20_days_without_a_night_measures_a_saving` has the old days, nights and assertions. It has two sites, because
three [depend on timing](bug-advice-test-timing.md).
