# A run's policy declines after its peak

Covers J7. **Found by** reading the journal of release 0.2.0, where 21 of 107 runs ended over 5 points below their peak.

**Symptom.** `compare --form hard --sites 12 --scale 0.1 --no-check --seed 0` scores 49 after ten rounds and -174 after 30, with 45 times the best
operator's unmet demand. Seed 3 falls from 38 to 32. Seeds 0 to 3 end at -174, 22, 44 and 32; with 0.2.0 they end at -51, -13, -9 and -8.
A reference check releases the best version that it has scored, so this decides the result only where the check cannot see the decline.

**Cause.** The closed loop runs away in a few episodes. In a trace of seed 0 the median episode lacked almost no heat. In the worst ones the supply came
near the required temperature, the flow rose beyond the logs, and the policy lowered the supply further, to its limit of 60 C, where it stayed. The critics do not see
that: rollouts keep the actions near the logged ones, and end outside the fleet's range. At the evaluation states, under 4% of the gradients hid a large opposite mean.

`standard` shows it too. With 12 sites and poor ones that have the largest logs, seed 8113 peaks at 11 and ends at 1, with nine times the best operator's unmet demand.
Without that quarter's logs it falls from 14 to -10, and with average operators there it ends at 30.
In its worst episodes, the pressure drifts below the required one at high load.

A tester's fleet of 24 sites with such poor ones (seed 91000, at 1c7819f and 3a71383) scores 15 in round 5 and -3 at the end, without a flag or a dispute. It was not traced.
The other 53 fleets of that measurement, on seeds from 91000 with poor sites or wrong meters, scored 28 to 66.

**Attempts.** A clipped mean instead of the median made both seeds worse: -253 and 2. A [veto without the most relevant quarter](../../open/bug-quarter-errs-near-the-policy.md)
took seed 0 to 19, still 26 below its peak, and seed 1 from 22 to 11. It also cost other clean fleets up to 27 points.

Two attempts at a stronger return ran on these two fleets only, so neither was adopted:

| Change | `hard`, seed 0 (-174) | `standard`, seed 8113 (1) |
|---|---|---|
| `MAX_PERTURBATION` 10 | 38, after a peak of 49 | -17 |
| `MAX_STATE_DISTANCE` 2.5 and `SUPPORT_TOLERANCE` 0 | 35, after a peak of 48 | 15, after a peak of 16 |

The second is the better lead, but [`battery` needed that tolerance](../../../decisions/learner/learner-bias.md).

## Later attempts

These are the last scores on `hard`, with the peaks in brackets. Any small change redraws them: cross-fitting and the new votes alone took seed 0 from -174 to -24, and one run passed through -380 on its way to 16.

| Change | Seed 0 | Seed 1 | Seed 3 |
|---|---|---|---|
| None, with the earlier votes | 23 (40) | 20 (32) | 24 (34) |
| The return range shrinks with the state's distance, halved at 2 (**committed**) | 16 (40) | 0 (34) | 22 (36) |
| That, with perturbations up to 10 and beyond the fleet's range | 12 (41) | 4 (31) | 23 (34) |
| That, with `pessimism` 0.8 too | 21 (35) | 20 (30) | 21 (32) |
| The committed rule with five times the range penalty | -272 (40) | 22 (32) | 11 (34) |
| With the clipped mean wherever it points more toward the logs | 23 (40) | 6 (33) | 22 (36) |
| With the step's decay to the power 2.5 | 35 (47) | 32 (33) | 37 (38) |
| Halved at 2.5, with 15% more states at 6 to 16 deviations whose target is the unperturbed state's action | 41 (47) | 22 (29) | 36 (38) before a false dispute |

The committed rule does not fix this. It stays because a policy that starts far from the logs now recovers: `the_coverage_and_the_roles_recover_after_a_run_of_wrong_logs` costs 0.4 instead of 4.3 at a distance of 2.5.
With the new votes, it took `building` from -53 to -40, `reactor` from 23 to 27, and `battery` from 50 to 46.

The faster decay only stops earlier. It cost `standard` 4 points, and later nights would continue the decline. The last row is the best lead, since it bounds the feedback itself, and its curves were smooth.
It was not run on other tasks, and without the committed rule it raised that test's cost to 9.

## Three declines

A trace of seeds 0, 1 and 3 showed that the runaway is only one of three causes. Most of the decline is a slow rise of the supply and pressure margins, with less unmet demand.
The first rounds overshoot the merge's conservative equilibrium into better policies, and later ones return. On seed 1, the feedback gains also grow until the supply oscillates.

| Change, with the peaks in brackets | Seed 0 | Seed 1 | Seed 3 |
|---|---|---|---|
| None | 11 (44), and 30 (41) from saved site models | 12 (32) | 20 (37) |
| No range penalty; no perturbed states | | -1 (30); 5 (32) | 22 (36); 28 (37) |
| Exploration noise of 0.25; its correlation 0.5 | | 1 (31); 16 (27) | 27 (36); 11 (31) |
| `DERIVATIVE_LAMBDA` 0.97 | | 15 (23) | 7 (27) |
| A horizon of half the task's | -28 (40) | 29 (34) | 28 (33) |
| Distant states return to the unperturbed state's action | -407 (35) | | |
| Noise of 0.1 on the controlled inputs of the fit | -469 (36) | 26 (33) | 19 (37) |
| That, without shrinking distant gradients | -21 (47) | 32 (41) | 31 (42) |
| That noise, with `DERIVATIVE_LAMBDA` 0.8 | 30 (42) | 30 (30) | 28 (30) |
| No shrinking, and the median operator's action beyond the fleet's range | -6 (40) | 13 (39) | 31 (44) |

None was adopted. Weaker feedback ends the oscillation, but causes the runaway, since the pressure must follow the flow. The lambda of 0.8 is the best lead, and needs the tasks with storage checked.

## The runaway and the oscillation

The runaway came from a sensor that the fleet took for a disturbance, and the oscillation from feedback on redundant sensors. [Both are fixed](../../../decisions/learner/nearest-sites-and-sensor-noise.md).
Seeds 0, 1 and 3 end at 59, 29 and 36 instead of 23, 9 and 21. Seed 3 still ended 9 points below its best fifth round. With [a slow moving average](../../../decisions/learner/nearest-sites-and-sensor-noise.md#slow-hidden-state)
in the dynamics model, seeds 0 and 3 end within 5 points of their peaks, and seed 1 at 35 after 40. `reactor` [can still decline](../../open/bug-policy-still-declines-after-peak.md).

**Test.** `policy_keeps_its_peak_score_without_a_check`.
