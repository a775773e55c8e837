# One set of weights, and an origin at each site

Scores are 0 at the best operator and 100 at the ceiling, from single runs without a check. `field` has 12 sites and `--scale 0.5`, on the tuning seeds 0 to 3. Differences under 10 may be noise.
The constraint critic changed between the tables, so compare only within one. [results.md](../../../docs/results.md) has the figures on other seeds.

## The problem

On `field` the shared policy scored -13, 11 and -8, and a first night saved 1 to 3%. Half of the possible saving is at plants that never varied a setpoint. They have no usable critic, and only their
constraint margins compare them with others. One absolute network also had to recognize a plant by the sensors that follow its setpoints, so a plant that drifted resembled another design.

## The design

`action = origin(observations) + network(standardized disturbances, storage levels)`. [method.md](../../../docs/method.md#origins) defines the origin.

- **The origin is a small network** that the site fits to its limits and its curve. Two SiLU networks add into one exactly, since `silu(x) - silu(-x) = x`. So a site's policy is still a plain network:
  the rollouts, the fleet check, the ONNX format and the site's safeguards did not change. The coordinator builds the same policy from the upload.
- **An upload does not depend on the kind of network.** Critics still read all sensors. The coordinator sets the hidden ones to their conditional means under the site's uploaded mixtures.
  Critics that read only the visible inputs would have made a stale upload from before the change unusable.
- **The network becomes relative only where limits differ between sites.** Among equal plants it needs the sensors for feedback, and a poor operator's curve is a poor origin. A first version used the sizes and
  site constants instead, but buildings have neither.

## What each part gains

| `field`, with the first constraint critic and an idle tank as the origin | Score |
|---|---|
| The origins alone | -14 |
| Learning only the supply; only the pressure; only the tank | -14; -13; 7 |
| Learning all | 10 |
| Anchored at the logged actions instead of the origin | 8 |
| Equal weights for all sites; also without the constraint and range penalties | 6; 14 |
| Gradients shrunk by one standard error, with equal weights | 6 |
| The origins without the fleet's margin | -35, with -135 on one seed |
| The earlier adaptation at each site, after learning all | -435 |

| `field`, as committed, 15 or 20 rounds | Score | Constraint violations, % (own operators 0.4) |
|---|---|---|
| The origins alone | -3 | |
| With learning, also under the fleet check | 6 | |
| Without the return to the own curve | 1, with -16 instead of 3 on one seed | |
| Equal weights and no penalties; lambda 0.98 | 7; 7 | |
| Equal weights and no range penalty | 6 | 0.3 |
| Up to 1.5 deviations below the supply's limit | 18 | 0.6 |
| The same below the pressure's; below both | 8; 18 | 0.4; 0.7 |
| Up to 3 deviations below both | 21 | 1.4 |

On seed 0, the cost against the own operators was -11.2% on `independent` and -4.2% on `alliance`, with worst plants of +1% and +2%. 16 buildings scored 68, against 25 with an absolute network.

The seeds from 9500 were worse than the tuning seeds, and nothing was changed after them. One `alliance` plant cost 43% more, and two `field` fleets violated their constraints in 2% of the steps.
In two of three fleets of six sites the site policies saved almost nothing, and one of those kept an absolute network. None of this was traced. A guess for the small fleets is that too few sites measure an effect clearly,
so that no limit exists. A guess for `alliance` is a plant without the pressure sensor, which gets the others' lower supply but no pressure to carry the higher flow.

## Decisions against a higher score

**The network never passes a limit.** Passing the supply's gains 12 points on `field`, but the site's file clamps that away, so no plant would get it. On `alliance` the same freedom cost one plant 55%.

**A site does not adapt a relative policy.** The earlier adaptation extrapolates one site's model up to the constraints, and loses what the origin holds.

## Wrong guesses

- The tank's origin should be the action that holds its level, so that the shared offset means the same everywhere. The operator's own timer was 7 points better before learning, and equal after it.
- The tank's small logged variation should limit its learning. A floor of 0.7 of its total spread changed nothing.
- The fit let an output pass a limit that was its target, as an absolute network may, because its file clamps it. Nothing clamps an offset, and one stale plant cost 58% more.
- Most of a first score of -920 was taken for a fault of the learner. The pressure's limit at stale plants did not read the flow then, and the flow rises when the supply falls.

## Not built, in the order of the expected gain

0. **The failures on the seeds from 9500,** above. Those seeds then count as tuning seeds.
1. **Stale plants without the temperature sensor.** The worst plants of these fleets save 10 to 19% where the ceiling saves 28 to 41%. They are probably those with an estimated limit, which was not checked.
2. **An action without a limit,** such as the supply on `alliance`, stays near the own curve. A stale plant gets only the others' offset.
3. **Tasks without constraints** still use the absolute network, and so the size detection, the design metric and the nearest plants' veto. The own curve as their origin would keep stale plants where they are.
   A lead is to take implicit constraints from the fleet: the tightest quarter's lower envelope of each controlled sensor that is no size.
4. **An anchored site policy in every round.** It should train only the offset network, within the same range, with the fleet's weights as the anchor. Tanks are where plants differ most: by fuel and by base capacity.
5. **The file without a context** imitates the sites' policies with noise on its sensors. It scores about -70 on `field` and far less on buildings. A reference command scores that file, so it ranks relative versions poorly.
