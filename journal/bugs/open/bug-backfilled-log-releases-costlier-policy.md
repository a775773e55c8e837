# A completed log can release a costlier shared policy

**Known issue (a worse policy).** If a plant with only a summer's log later delivers whole years, the fleet check can release a shared policy that costs more than the plants' own operators.

Case: `backfilled-log-releases-costlier-policy`. **Found by** a tester of the fixes to the fleet check. 0.4.0 also gets worse, by less.

**Symptom.** On `hard` with 4 sites, seed 7102 and 12 rounds, the cost of `policy.onnx` went from -13.4% to +11.5%, in 2 of 2 runs. Seed 7104 did not show it. No site adopted either policy.

**Cause, inferred.** The summer's low load passes for a smaller plant. The next night's new sizes are refused and not proposed again, so its rounds train under the outdated ones, and the fleet check prefers their result.

**No fix was attempted, and there is no expected failure yet.** The case needs two whole nights.
