# The fleet check published a version whose score was 10% lower

Case: `fleet-score-drop-published`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** On five honest, unlike plants with default settings, version 3 scored -0.724 and version 4 scored -0.798 on the same
evaluators. Version 4's `parent_score` was -0.798, so the gate saw no drop.

**Cause.** `score` is the winsorized mean of the sites' gains, which follows the median site. The gate compared only the winsorized
mean of their differences, which limits that site's loss to 2 points.

**Fix.** The ledger also applies the 2% to the previous version's own score on the same judges. The case now loses at most 1.6% a version.

That rule alone lets one site at the median refuse every round. No score avoids this: if five sites rise by 50 points one after another, one of them
moves it by at least 10. But an honest loss shrinks with the step, which each refusal halves. So a drop that remains at 1/16 of a step sets
`has_false_evaluators`, and the rest of that run compares only the differences.

| Option | Verdict |
|---|---|
| The own score in every comparison | Not built. A lie about the best or the released version does not shrink with the step, so it would block every release. |
| The previous version's published score | Not built. It comes from other judges, and a site can raise it once and then block for good. |

**Limits of that fix.** After `has_false_evaluators`, a score can drop by over 2%. Permitted drops of the own score add up, since the best and the released version
are compared by differences only: the case released a version 5% below an earlier one, four versions later.

**Failed attempt on the added drops.** The rule "release the last version whose own score is within 2% of the run's highest" was replayed on the ledgers of 24 nights
(`compare --sites 5 --scale 0.1 --curve-interval 1`, seeds 1 to 8, the standard and hard forms with `--fleet-check`, and the field form with `--with dither`).
Two releases were over 2% below the highest, by 2.4% and 2.9%. In both, the rule chose a version with a worse true return: -3.652 for -3.646, and -109.3 for -108.7.
In the first, the version with the highest own score had -5.31. The own score follows one site, so it ranks versions worse than the differences do. The rule would also let a
site at the median hold back a night's progress, against the bound of 1 point on a minority. It was not added.

**Tests.** `fleet_check_refuses_a_lower_score_that_only_the_median_site_causes`,
`loss_of_the_median_plant_shortens_the_step_until_the_score_drops_by_under_two_percent`.

**Cost.** The rule refused 4 of 460 rounds on 23 honest generated fleets, none at the shortest step. False evaluators at the median can cost a
run five rounds, or keep its steps short. `Submission` and `Run` each have one more field, from format 3.

**Final fix.** After `has_false_evaluators`, a score of -0.60 was followed by one of -0.98. Every compared version now counts with at least its
[own score](../../../decisions/learner/one-fleet-score.md), so the exemption never applies. `loss_that_remains_at_the_shortest_step_is_never_published` and
`small_drops_of_the_own_score_do_not_add_up_in_a_release` pass.
