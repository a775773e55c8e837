# Small fleets score below release 0.2.0 (on some seeds; open)

**Known issue (a worse policy).** With 12 equal plants, the shared policy's score varies by about 10 points of 100 with small changes of the learner.
Without measured constraints, first-night policy files save little, since they stay within the plant's own log.

**Earlier measurements.** With 12 equal plants, the shared policy's score varies by about 10 points of 100 with any change of the learner, and one fleet scores 19 less than in 0.2.0. Without measured constraints, first-night policy files save 0.8% instead of 6%, since they stay within the plant's own log.

Reported by the developers of 0.3.0. All runs are `compare --no-check --sites 12 --scale 0.1`, on equal plants and seeds for both versions.

| Workload | 85c7974 | 0.3.0 |
|---|---|---|
| `standard`, the reported seeds 7100 to 7102 | 72, 40, 51 | 60, 30, 41 |
| `standard`, seeds 7300 to 7307, chosen before the runs | 60, 51, 58, 68, 52, 34, 49, 44: mean 52 | 52, 61, 54, 60, 56, 38, 52, 49: mean 53 |
| `hard`, seeds 0 to 3 | -51, -13, -9, -8 | -174, 22, 44, 32 |
| First-night policy files on those eight seeds, cost in % | -6.3 | -0.8 |
| `alliance` at its own scale, seeds from 7100: cost against the best operator, in % | -1.6, -1.6 | -1.3, -1.0 |

## Scores

The loss on the reported seeds does not repeat on new ones. Over all 11 `standard` fleets the difference is -2, with a standard error of 2.
Parts of 0.2.0 were put back, one group at a time:

| Variant | Seed 0 | 1 | 2 | 7100 |
|---|---|---|---|---|
| 0.3.0 | 59 | 52 | 69 | 59 |
| 40 rounds, with the old rollouts, critic steps and step size | 60 | 54 | 65 | 60 |
| The dynamics model fitted 24 more times | 60 | 53 | 72 | 59 |
| The old exploration noise and noise on the critic's inputs | 61 | 53 | 67 | 57 |
| The old perturbations, state supplies and distance limit | 59 | 52 | 68 | 60 |
| The old aggregate: a clipped mean without a cap or a veto | 68 | 58 | 48 | 70 |
| Only no cap | 67 | 49 | 47 | 71 |
| Only no veto | 59 | 53 | 69 | 59 |
| The cap, with a mean clipped at two deviations and kept within the other sites' range | 63 | 57 | 70 | 64 |

So the smaller budgets cost nothing, and the cap on one site's weight explains seed 7100. It loses about 10 points in some fleets and gains 20 in
another, and it is the protection against a missed faulty site. It stays.

The last row gained 2 points on eight `standard` tuning fleets, and 3 with wrong or mild meters. But it took `hard` from -174, 22, 44, 32
to -253, 15, 44, 2, so it was not kept.

## Files

This loss is real, and is the cost of two safety fixes in [own-log-policies.md](../../decisions/learner/own-log-policies.md).

| Contribution to the fleet's cost, % | 85c7974 | 0.3.0 |
|---|---|---|
| The 24 plants whose scripts never vary | -4.1 | 0 |
| The other 72 | -2.2 | -0.8 |

The first group adopted from the fleet's prior, which published other plants' curves and which the gate never checked. They now need a trial. For the
others, that file measured 2.0 points for the rule that a plant without measured constraints stays within its log. It was not measured again here.

## Later changes

Once the merge [no longer stalled where only one site is near](../../decisions/learner/nearest-sites-and-sensor-noise.md), seed 7100 scored 69 and its test passed. A slow moving average in the dynamics model
then took it to 53, while five other fleets gained 5 points on average. The average stays, since it also ends a decline and gains on `building`.

The smaller saving of the files remains, by design: a plant without a measured constraint stays within its own log until a trial has extended that.
Two plants give that same log: one has a margin below its logged setpoints, and the other's customers are undersupplied just below them.

**Test.** `small_standard_fleet_scores_as_well_as_with_version_0_2_0` runs seed 7100, and is an expected failure.
