# Overheated buildings ruined the shared policy

**Found by** a developer, with `benchmarks.faulty_quarters`.

**Symptom.** In two of five fleets of 12 buildings with a poorly run quarter, the shared policy scored -242 and -370, where 0 is the best operator. It left rooms cold. The site policies, which apply the limits themselves, were right.

**Causes.** At a room that is several kelvins too warm, strong feedback puts the limit at the lowest setpoint, 15 °C.

1. The origin was fitted within 2.5 standard deviations of the logged room temperature. At such a building it learned a constant 15 °C, and never heated.
2. The merge compared the limits' means in the logged states. They were all near 15 °C, so unlike buildings counted as alike, and got one absolute policy.

**Fix.** Half of the origin's states have their margins with strong feedback reduced, down to a small violation. A site reports the setpoint at which its limit settles.

**Result.** The five fleets score 82, 67, 72, 78 and 71, from -242, 68, 61, -370 and 66. Plants without strong feedback get the same origin as before.

**Test.** `test_shared_policy_beats_the_best_operator_beside_overheated_buildings`.
