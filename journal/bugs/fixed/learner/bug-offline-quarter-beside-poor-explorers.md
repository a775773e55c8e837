# Without three honest sites, a poor quarter took the release far below the best operator

**Found by** a tester of the merge. Release 0.2.0 has it too, with a smaller loss.

**Symptom.** In `poor-exploring` with 12 sites, three honest sites have too few rows to upload. One of six fleets (seed 73060) ends far below the best operator,
and the others score 8 to 53. These scores are from `local` after 20 rounds under the fleet check; 0 is the best operator.

| Seed 73060 | Score |
|---|---|
| Three honest sites absent | -102 |
| The same with 0.2.0 | -52 |
| Every site present | 8 |
| Without the absent and the poor sites | -11 |

`compare --no-check --rounds 8` scores -101 on the nine logs, and 7 on all 12.

**Cause.** A site's vote falls if it varies an action by under about 30% of the typical variation, which is the 70% quantile over a round's sites. Three wide sites are over
30% of nine, so they set it. The honest sites' votes fell from over 0.9 to between 0.43 and 0.9, and the poor sites kept theirs. The cap on the weights needs three whole votes,
so the first policy followed the worse operators, and the poor sites had more weight in every step.

**Failed attempt.** The quantile was limited to 1.8 times the median, above which a site is wide. The median omitted sites with under a sixth of the quantile, so a majority
of stale scripts still did not count as typical. Seed 73060 scored -17. It was undone, because it let a [majority with little variation outvote honest dithering sites](bug-narrow-majority-outvotes-dithering-sites.md)
without any fault.

These fleets have 12 sites and `--scale 0.1`, and seeds from 94000 that were not used for tuning. The last column includes the [new shared range](bug-noisy-site-disables-shared-range.md),
which stays. For the first row, the most widely exploring skilled site and two average ones were removed, and the seeds were the first six whose
other honest operators explore little, by the simulator's parameters.

| Fleets | Before | With the attempt |
|---|---|---|
| `poor-exploring`, three honest sites removed, no check, 8 rounds | -55, -82, -35, -17, -107, -93 | 36, 17, 7, 10, -20, -44 |
| `unmetered-shortfall --dominant-faults`, three honest sites absent, fleet check, 10 rounds | 15, 29, 31, 51 | 23, 27, 31, 47 |

A first version took the largest variation that is not wide. It gave seed 73060 -35, and eight fleets like those of the first row the same mean as the limit (6, against -29 before).

Wide sites with the best operators lost that extra weight too. The three tuning fleets of the second row's kind that lost most fell from 21, 45 and 36 to 14, 38 and 14.
Two fleets with four noisy honest logs went from -43 and 44 to -16 and 33.

No weighting replaces the absent logs. With three random honest sites absent, the first version left five of six fleets at -15 to -68, against -11 to -68 before.
All five lacked a skilled site. Two of them were run without the poor sites too, and scored lower still (-73 against -68, and -53 against -36).

**Not tried.** Applying the limit only while the wide sites are at most a quarter of the roster. That would cover absent sites, but not a fleet of nine such logs, as in the test.

## Votes by the size of the effect

In an attempt that was undone, a site whose effect is far above its reward's noise needed [only 15% of the typical variation](bug-narrow-majority-outvotes-dithering-sites.md). The honest sites of seed 73060 have 28 to 52% of it, so most keep their votes.
Two other such fleets rose from -3 and 32 to 24 and 38 after 30 rounds. Seed 73060 scores -84 after 8 rounds and -63 after 30, so the votes were only a part of the cause.

Its first policy scores -200, and each round gains less than the one before. Removing the shared range (-83), letting the first policy go further from the median operator (-84),
capping each site's standard deviation in the weights (-91) and sharper weights (-109) did not help.
Neither did a first policy that ignores the state weights (-82), also with a stronger preference for the best operators (-80). It then still scores -180, which may simply be the level of the remaining operators.
Those were not scored, although the best operator among them is the fair comparison.

## The typical variation of clear effects

The two skilled sites had votes of 0.59 and 0.72, and a median under the cap needs 1.5. So neither the first policy nor a step could go beyond the third best operator.

**Fix.** If most sites' effects are above their rewards' noise, their median variation is the typical one, down to half of the 70% quantile. Seed 73060 scores -22 after 8 rounds instead of -103.
On 16 new seeds with `--absent 3`, the mean rose from 22 to 29, and the worst from -39 to -21; see [the measurement](../../../measurements/merge-rules.md).

**Cost.** A majority whose setpoints vary almost only in reaction to an unlogged disturbance now votes from 15% of the dithering sites' variation, instead of 30%. That was not measured.

**Test.** `poor_explorers_leave_the_policy_near_the_best_operator_without_three_honest_sites`.

## A maximum between the logs

Seed 64003 scored -64. Its best operator runs the pressure near the optimum, so its gradient is small and positive. Three poor explorers far above found a negative one, and that removed its vote.
Now only a site that shares or has passed those actions can contradict them. By itself, that takes the fleet to -16, so it still loses to that operator.
The test is `explorers_beyond_a_maximum_do_not_take_the_vote_of_a_site_before_it`.

## Distant gradients

Seed 31007 still scored -23. Its pressure stayed 0.44 bar above the required one, where the ceiling keeps 0.09. Where one site was far nearer than the others, their gradients were shrunk to 0, and so was the median.
Now [the nearest sites can stop a step](../../../decisions/learner/nearest-sites-and-sensor-noise.md), and nothing is shrunk. The fleet scores 31. The test is `policy_beats_the_best_present_operator_without_three_honest_sites`.
