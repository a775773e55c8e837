# Wrong meters pulled small fleets below the best operator

Covers K19, J1, J6 and J45, and J41 for the learner's own tests. Found by testers of release 0.2.0, and by reading its journal.

**Symptom.** With wrong meters at the best-run quarter, 3 of 16 small fleets ended below the best operator, and honest sites were
flagged. The pollution test ran one seed, on which the learner had been tuned.

**Cause and fix.** One missed flag gave a faulty site most of a mean's weight. The capped median and the trust vote of 0.3.0 had
already repaired that; see [robust-merge.md](../../../decisions/learner/robust-merge.md) and [trust-and-constants.md](../../../decisions/learner/trust-and-constants.md). One further cause
of false flags was [a missed plant size](../../open/bug-shared-policy-on-unlike-plants.md).

**Measurement.** Seeds were written down before the runs and not used for tuning. The command is
`compare --scale 0.1 --scenario wrong-meter --dominant-faults --no-check`. A score is 0 at the best operator and 100 at the ceiling.

| Sites | Seeds | Score | Faulty flagged | Honest flagged |
|---|---|---|---|---|
| 12 | 7100 to 7115 | 44 (26 to 54) | 47/48 | 0/144 |
| 24 | 7100 to 7115 | 56 (35 to 68) | 93/96 | 0/288 |
| 120 | 7100 to 7104 | 66 (62 to 69) | 144/150 | 0/450 |

A second measurement, on seeds from 8100 and also with poor sites that have the largest logs, is in [results.md](../../../../docs/results.md#faulty-sites).
The scenarios in which that quarter has ordinary logs were not run. Its one weak fleet is
[a decline after the peak](bug-decline-after-peak.md), and no pollution.

A third, on seeds 41000 to 41009 at 12 sites, followed the [shared range](../../open/bug-quarter-errs-near-the-policy.md), but not the last two changes to the dispute: 50 (30 to 60) with
poor sites, and 49 (32 to 58) with wrong meters. All 30 faulty sites were flagged, and no other. On the final code, four fleets of `--scenario wrong-meter` with ordinary logs scored 47 to 55.
Larger fleets and larger scales were not repeated.

The one earlier fleet of 80 that scored -14, and -18
without its faulty sites, was not diagnosed. False flags were not measured again on Pendulum or over a year, where 0.6% of the site-nights had one.

**Tests.** `wrong_meters_at_the_best_run_quarter_leave_the_policy_above_the_best_operator` and
`poor_sites_with_the_largest_logs_leave_the_policy_above_the_best_operator` run seeds 7200 to 7202, which passed at the first attempt.

`the_policy_halves_the_best_operators_cost_on_several_seeds_with_fewer_gradient_steps` runs eight seeds at the budget from before the
fixture's was raised. It first had the single-seed test's limit of 2, which seed 7207 misses: it costs 3.2, and 2.3 at the raised budget.
The best operator costs 16, so the promise holds, and the new test's limit is half of that.

**Cost.** The two fleet tests add about 10 CPU minutes.
