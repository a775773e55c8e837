# One set of weights, and an origin at each site

Scores are 0 at the best operator and 100 at the ceiling, from single runs without a check. `field` has 12 sites and `--scale 0.5`, on the tuning seeds 0 to 3. Differences under 10 may be noise.
The constraint critic changed between the tables, so compare only within one. [results.md](../../../docs/results.md) has the figures on other seeds.

## The problem

On `field` the shared policy scored -13, 11 and -8, and a first night saved 1 to 3%. Half of the possible saving is at plants that never varied a setpoint. They have no usable critic, and only their
constraint margins compare them with others. One absolute network also had to recognize a plant by the sensors that follow its setpoints, so a plant that drifted resembled another design.

## The design

`action = origin(observations) + network(standardized disturbances, storage levels)`. [method.md](../../../docs/method.md#contexts) defines the origin.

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
In two of three fleets of six sites the site policies saved almost nothing, and one of those kept an absolute network. The causes are [below](#why-the-product-trailed-the-prototype). A guess for the small fleets is that too few sites measure an effect clearly,
so that no limit exists. A guess for `alliance` is a plant without the pressure sensor, which gets the others' lower supply but no pressure to carry the higher flow.

## Decisions against a higher score

**The network never passes a limit.** Passing the supply's gains 12 points on `field`, but the site's file clamps that away, so no plant would get it. On `alliance` the same freedom cost one plant 55%.

**A site does not refit its origin.** The earlier adaptation extrapolates one site's model up to the constraints, and loses what the origin holds.

## Wrong guesses

- The tank's origin should be the action that holds its level, so that the shared offset means the same everywhere. The operator's own timer was 7 points better before learning, and equal after it.
- The tank's small logged variation should limit its learning. A floor of 0.7 of its total spread changed nothing.
- The fit let an output pass a limit that was its target, as an absolute network may, because its file clamps it. Nothing clamps an offset, and one stale plant cost 58% more.
- Most of a first score of -920 was taken for a fault of the learner. The pressure's limit at stale plants did not read the flow then, and the flow rises when the supply falls.

## Why the product trailed the prototype

The seeds from 9500 were traced plant by plant, by replacing one action at a time with the ceiling's. They are tuning seeds since. On `field` 9500, the shared policy saved 6.5% and the ceiling 14.3%.
The ceiling's supply gave 5.3 points of the gap, its pressure 1.6 and its tank 0.9. A policy that only followed the limits scored as the learned one did, so nearly all was lost before any learning.

| Cause | Remedy | Gain by itself |
|---|---|---|
| A plant without a sensor assumed up to twice the loss that its own operator covered, so it stayed on its curve | [A bound from the fleet's losses](constraint-critic.md#the-loss-of-a-site-without-the-sensor) | 15 to 20, of which a part was withdrawn as unsafe |
| The flow's limit assumed twice the gain with weak feedback. Stale heat pumps stayed 10 K too hot | 1.2 times the gain, and a loop gain of 1 | 8 |
| The source's gain, which exceeds the constraint's already, had a factor of 1.2 | 1.1. With 1, a test room whose gain exceeds its source's violated in 0.7% of the steps | 4.5 for 1 |
| The origin added the operators' margin to a limit that has its own, and returned to the own curve in summer. | The origin is the limit. The fleet's margin and its three constants are deleted | 13, from 24 to 37 |
| Rollouts penalized the unlogged states at the limit, and the exploration noise around it | Neither penalty for a relative policy's limits | 2 and 1 |
| Six sites had under three measurements of a constraint, so they had no limits | The source's effect counts, and two calibrations suffice | -91 and -54 to about 25 and -10 |
| **The origin read the tank's level.** It follows the weather in a log, with a deviation of 0.07, and a policy that filled the tank was 7 deviations outside | The origin reads no storage level | `alliance` 9500: -431 to 19, and the worst plant from +274% to +1% |
| Six sites rarely showed the reward's effect at 4 deviations, so their files were not adopted | 2.5 for the reward, whose lag is not searched | Files: see [results.md](../../../docs/results.md) |

The gains are mean scores over five to seven tuning fleets, with the limits alone or after ten rounds. The earlier guess for `alliance`, a missing pressure sensor, was wrong.

Without gain: lambda 0.98, three times the steps for the origin, four times the rollouts' support, less pessimism, load peaks up to 1.8 times the logged one, and feedback on an estimate.
Holding the pressure at its limit gained 2, and narrower buffers 1 for more violations. Neither was kept.

Two failures on the first new seeds, 8801 and 8802, made those tuning seeds too:

- One `independent` plant cost 160% more. It has no pressure setpoint, and the supply had no measured effect on its pressure, probably since a local controller holds that until the pump saturates.
  An effect of 0 now counts as unknown where the site lacks an action that moves the constraint.
- Six `field` sites scored -48, because one of three measurements gave a gain of 3.9 for a true 0.8. A soft sensor's source now bounds that gain.

On `independent` 9500, deleting the margin gained about 0.7% at each plant with sensors, and lost 1 to 6% at the two without. Those had followed an offset that their own files refuse.

## The anchored policy

The brief asks for one in every round. A site's rollouts run the shared policy plus its deviation, so the round needs no further rollouts.

| A release's deviation | `field` | `independent` | `alliance` |
|---|---|---|---|
| None | 24 | 44 | 9, 21 |
| A small network for all actions, the tank within its whole range | -540 to 56 | | 7, 16 |
| That, for the supply alone | 28 | | |
| Linear in the disturbances, within 1.5 deviations of the log (**chosen**), still with the penalties | 3 below none | 53 | |

The `field` cells are from before the margin was deleted, except the last. A tank trained at the site gained up to 33 points in a fleet, but the network's errors leaked into the other
actions, and one plant cost 455% more. Running the deviation in the rounds changed the shared score by 0 to 2.

## The file without a context

With the origin at the limit it fell to between -42 and -473, since noise of 0.5 on the site constants blurred where a plant's limit is. With 0.1 it scored 17, -26 and 14 on the same fleets.
The price is that it reveals more of each plant's limit curve, as release 0.3.0's file did of its operator's. More noise on the sensors lost; a shift toward the safe side gained as much, and was not needed.

## Not built, in the order of the expected gain

1. **The tank and the supply by fuel.** Beside the limits, the ceiling's tank adds 25 points and its supply 32. One tank rule for all plants added at most 7, since only two of four fuels follow the price.
   Gas and wood plants are cheapest 3 to 7 K above their limit in winter, and heat pumps at it. The context needs each site's cost sensitivities, and the site's file must let a tank leave its logged rates.
2. **An action without a limit,** such as the supply on `alliance`, stays near the own curve. A quarter of those plants also get no pressure limit, since their soft sensor reads a setpoint.
   With their saving at 1%, the others would need over 90% of their ceiling for a score of 60.
3. **The loss of an unmeasured pressure.** The site constants predict its logarithm within 0.02, against 0.26 for the envelope, but need about ten sites with the sensor. The ceiling's pressure adds 13 points.
4. **Tasks without constraints** still use the absolute network. A lead is to take implicit constraints from the tightest quarter's lower envelope of each controlled sensor.
