# Flagged sites made the fleet check refuse better versions

**Found by** a developer, with `benchmarks.faulty_quarters`.

**Symptom.** With reversed meters at three of 12 plants, a night could release a policy no better than the best operator's, although the merge had flagged them.

**Cause.** Flagged sites still evaluated, so that false flags could not leave the false evaluators a majority. A reversed meter reports each gain as a loss, and the paired score trims no loss.

**Fix.** A flagged site evaluates only if a quarter of all sites would otherwise be no minority of the evaluators. That was already the rule for sites without evidence, and it keeps the bound on false evaluators.

| Score with the fleet check; 0 is the best operator | Before | After |
|---|---|---|
| `standard`, seeds 9501 and 9505 | 6, 31 | 61, 62 |
| The same with three honest sites absent, seeds 9501 to 9505 | 6, -3, 4, 51, -13 | 51, 43, 35, 49, 39 |
| `hard`, seed 9505, without and with absent sites | -31, -110 | 11, 0 |

**Cost.** A site that is flagged wrongly cannot report a loss. A fleet without a flag scores exactly as before.

**Test.** `flagged_sites_evaluate_only_if_the_others_are_too_few`.
