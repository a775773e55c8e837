# A completed log released a costlier shared policy

Case: `backfilled-log-releases-costlier-policy`. **Found by** a tester of the fixes to the fleet check.

**Symptom.** One of four `hard` plants had a summer's log on night 1, and two years on night 2. The cost of `policy.onnx` went from -13.4% to +11.5% (seed 7102, 12 rounds).

**Causes.** The first guess was that the summer's load passed for a size. The models' headers show otherwise.

1. The sizes were `required_pressure` and `flow_demand`, which the summer lowered at one plant and a hot supply at another. Two controlled sensors counted as a size although only one of them differed widely.
2. Night 2 proposed to drop the sizes, but kept the network's coordinates, in which a typical plant had a size other than 1. That changed every plant's policy, so the gate refused it, and the night trained under the false sizes.

**Fixes.** Without a disturbance, a size needs two sensors that differ widely. By itself that gives -12.5% and -15.6%.
A change of the sizes now keeps the policy of a plant of the median size. That matters where the load itself passes for a size, as with two summer logs among four: three nights cost -12.2%, -12.8% and -12.8% without it, and -13.0%, -16.6% and -18.5% with it.

**Limit.** New sizes are still proposed once a run. Among plants that really differ, they change the policy, and the gate can refuse them.

**Tests.** `controlled_sensors_are_sizes_only_if_two_differ_widely` and `end_of_the_sizes_keeps_the_policy_of_equal_plants`.
