# The shared policy loses on unlike plants (partly open)

**Known issue (a worse policy).** At unlike plants the shared policy needs declared constraints. `policy.onnx` has no context, and scored up to 46 points of 100 less than with one, so
run the site policies. The shared policy lost to the best operator on one of three seeds each of `building`, `greenhouse` and `mill`, and can lose on Hopper and PID logs.

**Earlier measurements.** `policy.onnx` has no context, and scores 15 to 30 points of 100 less than with one, and in one small fleet 112 less, so run the site policies.

With its context, it beats the best operator in every fleet that was run. The file without one now [errs to the safe side of the limits](../../decisions/learner/nearest-sites-and-sensor-noise.md#the-file-without-a-context),
and `test_the_policy_without_a_context_beats_the_best_operator` passes. `building` scores -2 and -15 on two seeds, and its expected failure is `test_the_shared_policy_beats_the_best_operator_of_an_office_building`.
The rest of this file describes release 0.3.0.

[Site contexts](../../decisions/learner/site-contexts.md) have replaced the bias toward the margin that is described below, and its test.

Covers K21, J4 and J43. Found by testers of release 0.2.0, and by reading its journal.

**Symptom.** Against the plants' own operators, the shared file cost 827% more on `alliance` with irrelevant constants, and 65% more on
pandapipes. Both were seed 501, which is now a tuning seed.

**Causes.**

1. On pandapipes, plants with peak loads up to 56 MW were merged as equal ones. Sizes needed a large *median* deviation, and half of the plants were similar.
2. Without a design constant, the file recognizes a plant by its supply temperature, so its loop gain is near 1. The hottest design has only
   cooler neighbors. A small bias accumulates there, until the plant is in a state that no log has, and stays there.

**Fixes.** Sizes use the 70% quantile of the deviations. Without a design constant, the file's imitation errs toward the operators' margin,
imitates an unsupported action at the edge of the nearest logs, and starts from the policy in every round (`merge/imitation.rs`).

| Mean cost change, % | Before | After | Worst plant after |
|---|---|---|---|
| `alliance`, 13 constants, seed 501 | +827 | +0.4 | +16 |
| pandapipes, seed 501 | +65 | -0.9 | +25 |
| `alliance`, 13 constants, held-out seeds 7100 to 7102 | | -1.9, +4.9, +0.1 | +80 |
| pandapipes, independent and field without constants, held-out seed 7100 | | +0.3, -0.9, -4.6 | +25 |

**Attempts.** These refit only the imitation of `alliance` seeds 500 to 502, and score 8-day episodes. Cells are the worst fleet's cost change.

| Attempt | % |
|---|---|
| None: the network of 30 rounds | +176 |
| A new fit from the last policy | +5 |
| That, with noise on the sensors, or with wider perturbations | +24, +38 |
| That, with the action of a perturbed state's origin | +81 |
| That, with errors toward the margin weighted 0.1 | +2.7 |
| That, with the edge of the logs on the unsafe side; on both sides | -1.6 to +4; +5 to +7 |
| Both, with weight decay | +5 to +25 |
| Both, in one fit of 8,000 steps (**chosen**) | -1.5 to +0.1 |

The bias cost a `field` fleet of 24 sites 10 to 15 points, so it is off where a constant describes the designs. Using the 70% quantile in all
of the size tests took two supply margins for sizes in one `standard` fleet, so declared controlled observations keep the median.

**Tests.** `sizes_are_found_although_half_of_the_plants_have_similar_ones` and
`a_shared_file_that_cannot_see_the_load_errs_toward_the_margin_of_the_operators`.

**Cost.** Such a merge fits 6,000 more steps. In the refits, fleets that had not collapsed lost under 1 point of their saving.

**Open.** The file no longer collapsed, but without design constants it is about as good as the plants' own operators, and worse in three of six held-out fleets.
In small `field` fleets it can lose to the best operator: -19 on seed 7100 with 6 sites. Its test,
`shared_policy_beats_the_best_operator_in_small_fleets_of_unlike_plants`, has passed since. `building`, Hopper and PID logs were not attempted.
J7 has [its own file](../fixed/learner/bug-decline-after-peak.md).
`field` and `hard` were not run again at 120 sites. The tuning of 0.2.0 had seen its evaluation seeds (J43); the figures of 0.3.0 use others.

## Further fleets

These were found with `benchmarks.consecutive_nights` and `compare --scale 0.25 --fleet-check --rounds 12`, and their causes were not traced. The fleet check does not score `policy.onnx`.

- `buildings`, 4 sites, seed 9101: when two buildings joined a pilot of two, with shorter logs at all four, that file's saving fell from 7.4% to 3.1% for one night.
- `field`, 4 sites, seed 9101: after a pilot, that file stayed 8% costlier than the own operators, against a saving of 0.2% after a fresh start.
- `buildings`, 12 clean sites: on seed 9301 the shared policy cost 21 to 23% more than the own operators, and the site policies 0.2% more. On seed 9302, one building's `shared.onnx` cost 652% more, while its site policy saved.
- A quarter with [shifted setpoints](../../decisions/learner/quarter-with-shifted-setpoints.md#unlike-plants) made that file cost a correct plant 26 to 33% more.

## A minority of large plants

**Found by** a developer, on `compare --form field --sites 6 --scale 0.3 --no-check --seed 0`: the shared policy cost one plant 108% more than its operator.

**Cause.** Two of the six plants were about 13 times as large as the rest. The 70% quantile of six deviations is the fourth, so no sizes were found, and the
large plants lay far outside the fleet's states.

**Fix.** The spread is the deviation that more than a quarter of the sites reach, and at least two of three or more. The test of proportionality uses it too,
since a median deviation ignores that minority. The fleet's score rose from -454 to -44.

**Tests.** `sizes_are_found_if_two_of_six_plants_are_large`. `sizes_are_found_in_a_fleet_of_two` and `a_wrong_unit_at_a_quarter_of_the_plants_is_no_size` keep what held before.

**Still open.** On the new seeds 7300 to 7305 the fix changes nothing, and six sites score -68, -69, -102, -133, -5 and -4. Attempts, on tuning seeds:

| Attempt | Seed 1 | Seed 3 | Seed 7100 |
|---|---|---|---|
| None | -46 | -51 | -19 |
| No cap on a site's weight | -49 | -19 | -27 |
| A clipped mean, with less shrinking of distant votes | -40 | -37 | -18 |
| No cap in the first policy | -50 | -50 | -24 |
| Full trust in every site | -46 | -50 | -19 |
| No bias toward the margin | 2 | -37 | 7 |

Six sites can never show that a constant describes the designs, since chance explains any rank correlation. So they always get the bias, which
costs them 14 to 48 points. It stays, because a fleet without it can collapse, and removing it does not pass every seed either.

## Few setpoint changes

If fewer than three sites have 12 setpoint changes, no limits are known. Buildings have no size or constant either, so they count as alike, and the policy imitates the lowest setpoints.
With logs of 23 to 183 days, that happened in two of five clean fleets of 12, which scored 23 and -441. The site policies stayed within their logs, and saved 1%.

**Attempt.** Such a fleet got a relative policy, with each operator's curve as the origin. The two fleets then scored -40 and -60 with contexts, but `policy.onnx` fell from 3 and -431 to -690 and -1452,
since without a limit its imitation has no safe side. That was not kept. The learner's windows of 1,024 rows also drop the changes near their ends, about a fifth; joining adjacent windows was not tried.
