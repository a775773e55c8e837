# Without three honest sites, a poor quarter takes the release far below the best operator (open)

**Found by** a tester of the merge. Release 0.2.0 has it too, with a smaller loss.

**Symptom.** In `poor-exploring` with 12 sites, three honest sites have too few rows to upload. One of six fleets (seed 73060) ends far below the best operator,
and the others score 8 to 53. These scores are from `local` after 20 rounds under the fleet check; 0 is the best operator.

| Seed 73060 | Score |
|---|---|
| Three honest sites absent | -102 |
| The same with 0.2.0 | -52 |
| Every site present | 8 |
| Without the absent and the poor sites | -11 |

**Cause.** Unknown. No site is flagged, no action is disputed, and the steps fall below 0.05 by round 10. Neither the check nor the roster is necessary:
`compare --no-check --rounds 8` scores -101 on the nine logs, and 7 on all 12.

**Fix.** None was attempted.

**Expected failure.** `poor_explorers_leave_the_policy_near_the_best_operator_without_three_honest_sites`.
