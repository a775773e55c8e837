# A quarter that errs only near the policy leads it (X2, partly open)

**Known issue (a worse policy).** A quarter of the sites whose rewards err only near the optimum, for example by omitting unmet
demand, is not flagged. The policy can end below the best operator if those sites have the best operators and ordinary
exploration, or if many honest sites are absent. More than a quarter can make it ruinous. The fleet check does not see that loss,
so use a reference check that counts it. The guards against this also limit an honest minority that explores widely.

**Earlier measurements.** The guards against this also limit an honest minority that explores widely: by up to 12 points of 100 on heating, and up to 29 on `reactor`.

Found by [a reader of the documents](../fixed/cluster/bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** Three of 12 test plants run closest to the optimum, and their rewards put it 12 K too low. None is flagged, and the policy costs 47,
against 16 for the best honest operator.

The heating simulator shows it with an ordinary fault: a reward that omits unmet demand (`--scenario unmetered-shortfall --dominant-faults`). The shared
policy scored below -2,000 and left 44% of the demand unmet on seed 0, also under the fleet check. With the simulator as the check, three fleets scored 24, 30 and -36.
Without `--dominant-faults`, four fleets scored 26 to 63.

Unless stated, figures are scores of single runs with 12 sites, `--scale 0.1 --no-check` and seeds 0 to 3.

**Cause.** The faulty sites agree with everyone at the logged actions, so they keep their trust. Beyond the logs they are the most relevant, and each step
takes weight from the honest sites that have seen the loss. The veto never acts, although the manual said so: the distant honest sites have not seen the optimum,
and side with the faulty ones. In the test, six of the nine honest sites asked for a lower temperature at a cost of 47.

So at most a quarter contradicts a quarter, and no vote can name the faulty one. An exclusion would hit the honest quarter in the mirrored fleet.

## Attempts

The fix detects the contradiction, and keeps that action within the range of the sites' mean logged actions for the rest of the run. Both groups have
evidence there. A state counts as *disputed* if the policy is beyond that range, the ensemble moves it further, and the median without the most relevant quarter
opposes that.

| Attempt | Faulty fleets | Clean fleets |
|---|---|---|
| None | -3654, -2052, -3892, -3008 | `standard` 59, 52, 69 |
| Beyond all logs, a veto by the aggregate without the most relevant quarter | 52, -5, -337, -8 | 57, 49, 67; `district` 58 to 48, `reactor` 46 to 19, `greenhouse` 27 to 20 |
| That, beyond all but a tenth of the logs | seeds 1 to 3: -11, -959, -10 | 57, 46, 66 |
| That, without the most relevant quarter of those that ask for the step | 58, -30 | 56 |
| That, only for gradients above their dispersion | 21, -99 | 56 |
| No site counts as exploring more widely than the typical one | -1440, -388, -1075, -191 | |
| That, with the fleet's range from over a quarter of the sites | -1354, -461, -1268, -174 | |
| Both, with the veto | 22, -214, -615, -34 | |
| Every action always within the operators' range | 26, 30, 25, 33 | 33, 21 |
| The same for one action, once a quarter of the states dispute it | 43, 54, 42, 57 | Never triggered |

A veto at single states fails twice. Its minimum of two noisy estimates costs clean fleets, and the faulty sites still lead where no honest one has data.
The next to last row is the cost of a false dispute about every action. Among operators who all keep wide margins, it would cost most of the gain.

The constants came from the highest rate in any round of unlimited runs:

| States at which the others' gradient exceeds | Eight clean generated fleets | 36 test fleets with unlike optima | Four faulty fleets | The faulty test fleet, 16 seeds |
|---|---|---|---|---|
| Its dispersion | Up to 30% | Up to 21% | 47 to 78% | 25 to 80% |
| Twice that (**chosen**, with a limit of 20%) | Up to 8% | Up to 13% | 31 to 62% | 5 to 78% |
| Its dispersion plus their gradient at the logged actions | Up to 17% | Up to 2% | 42 to 75% | Up to 6% |

The last row asks whether the policy is worse than the sites' own operators. It misses the test fleet, whose models underestimate a loss beyond their logs.

## What the limit gains and costs

On held-out seeds from 8100, it repaired six of eight faulty fleets, which scored 25 to 55. The other two peaked at 15% of the states, and kept -2518 and -2275.
Two fleets of 24 sites scored 58 and 44, and four of 12 under the fleet check 8 to 28.
But a clean `reactor` fleet reached 26%, and fell from 39 to 10. So no limit separates the two kinds, and a clean fleet was harmed. No clean heating fleet reached 8%.
The limit was removed for that reason, and then restored: a false dispute keeps the policy within the operators' range, while a missed one can leave 44% of the demand unmet.

A tester repeated this on new seeds: 8 of 11 fleets of 12 sites and 4 of 5 of 24 were repaired (`missed-dispute-at-24-sites`), and none of 35 clean, poor or wrongly metered
heating fleets disputed an action.

## Why the dispute missed fleets

The estimates of every site were stored in the missed fleets. The honest sites' models had hardly learned the loss, which lies at the edge of their logs, and their
rollouts stop four standard deviations from their own actions. Often only one site opposed the step. The faulty sites explore 2.5 times as widely as the median one, so beyond the
optimum they had over 90% of the weight, and gave full support. Without their logs, three of those fleets scored 34 to 47. So evidence that must persist over rounds cannot help: there is too little.

Two rules were added. The figures are from seeds 0 to 9, 8106, 8107 and 9313 to 9318, which all count as tuning seeds.

**One opposed site suffices** where the action is over a standard deviation beyond one end of the range, and a quarter has 80% of the weight. The highest rate of such states
was at least 71% in 16 faulty fleets. It was at most 44% in about 40 others, except for the `reactor` fleet that was disputed before. The limit is half. By itself, this rule repaired
eight of eight fleets (32 to 53), five of which had been missed, and changed none of five others. But under the fleet check two of five released the version that had overshot: -144 and -504.
A first version also counted states at which the policy was returning. It limited a clean fleet after a night of wrong logs, so the ensemble must now ask for a step further.
That lowers the faulty fleets' rates to at least 62%.

**The shared range** prevents that version. It ends where a widely exploring quarter would have most of the weight.

| Attempt | Faulty fleets | Other fleets |
|---|---|---|
| Wide at a state: 1.5 times the median site's deviation there | 11 to 59 | `crane` 74 to 49, `mill` 49 to 1 |
| Twice that deviation | -67 to 53 | Up to 13 less |
| Wide as a site: 1.8 times the median variation; the range ends at 80% of the weight | -97, -48, 53 | `mild-meter` 63 as before |
| At 67% | 12 to 48 | `mild-meter` 60 |
| At half (**chosen**) | 23 to 50, with no overshoot | `mild-meter` 51 |

The range can also hide a dispute: it held seed 41006 at -127, with 47% of the states opposed. So a fifth suffices where the range ends, and that fleet scores 49.

**Cost.** An honest quarter that explores widely gains the shared policy less. On one seed each, `mild-meter --dominant-faults` fell from 63 to 51, and `poor-exploring` from 62 to 58.
The best `reactor` operators use strong feedback, which counts as variation: two fleets fell from 46 to 28 and from 29 to 18. No share of the weight avoided that.
One fleet each of `alliance`, `field`, `mill` and `standard` scored as before. Nothing was found that tells the `reactor` fleet with the false dispute from a faulty one: its best quarter has 90% of the
weight too, and most others oppose it.

[results.md](../../../docs/results.md#faulty-sites) has the measurement on new seeds.

## A quarter that runs beyond the optimum

Its operators' range included the error, so the dispute never began. A state now also counts as disputed inside that range, beyond 1.5 standard deviations from the other three quarters' means,
and there the action returns to that narrower range. Three `unmetered-shortfall` fleets scored 44 with and without this and the new votes.

A first version used the narrower range for every disputed action and for the rule of one opposed site. That disputed the pressure of a clean `hard` fleet, which fell from 35 to -42.
Replacing the shared range by a cap on each site's standard deviation took one of two faulty fleets from 51 to -830, so the shared range stays.

## Still open

- On `hard`, [a lower weight for wide explorers](../../decisions/learner/wide-explorers.md) leaves one of three new fleets at -20, and with three of 12 sites absent, one at -1919.
- Faulty sites with skilled operators and ordinary exploration have no wide minority. With the simulator's exploration changed to that, six fleets scored -149 to 46 without a dispute.
  The new dispute repaired the worst, but one at -49 stayed below its limit. That was not measured again. A dispute also needs an overshoot, which the fleet check can release.
- Where no honest site's log shows the loss, the uploads equal those of an honest fleet whose best operators are that quarter, so no rule beats the best operator in both.

A task with inferred roles also lacks [the guards against shifted setpoints](../../decisions/learner/quarter-with-shifted-setpoints.md).

**Tests.** `a_quarter_that_errs_only_near_the_policy_leaves_it_above_the_honest_operators`, `a_gradient_conflict_outlasts_a_refusal_and_ends_with_its_run`,
`one_opposed_site_causes_a_conflict_on_an_action_that_only_a_quarter_has_logged`, `a_quarter_that_is_run_beyond_the_optimum_leaves_the_policy_above_the_honest_operators`,
`a_quarter_with_a_small_error_leaves_the_policy_above_the_honest_operators` and
`rewards_without_unmet_demand_at_the_widest_explorers_leave_the_release_above_the_best_operator`, whose fleet scored -2479 before.

**Expected failure.** `a_quarter_beside_noisy_honest_rewards_leaves_the_policy_above_the_honest_operators`.
