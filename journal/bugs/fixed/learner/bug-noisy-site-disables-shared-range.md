# One noisy honest site beside a faulty quarter turns the shared range off

**Found by** a tester of the [guard against wide explorers](../../open/bug-quarter-errs-near-the-policy.md).

**Symptom.** Three of 12 sites have `unmetered-shortfall --dominant-faults`, and one honest log has noise of 9 K and 0.25 in its setpoints. After 10 rounds under the
fleet check, `local` released policies that score -186 to 22 on six seeds; 0 is the best operator. The four below 0 score 22 to 32 without the noise, and 9 to 35
with half of it. After 30 rounds, five seeds score -24 to 25. `compare` scores -2,323 on seed 73000, and 9 without the noise.

**Cause.** `find_wide_minority` counted no site as wide once over a quarter would be, and the noisy log is the fourth of 12. That turned off the shared
range, and the lower limit of the dispute.

**Fix.** Every site above the ratio is wide. The range ends where the wide sites with the most weight, up to a quarter of the roster, outweigh all others.
Further wide sites count among the others, so they extend the range gradually. Counting all wide sites against the others cost two honest fleets 2 and 3 points more.

The figures are from `compare` with 12 sites and
`--scale 0.1`, on seeds from 94000 that were not used for tuning.

| Fleets | Before | After |
|---|---|---|
| A faulty quarter and one noisy log, fleet check, 10 rounds | 33, -1, -53, -61, 39, 34 | 14, 30, 32, 42, -2, 35 |
| Four widely exploring skilled sites with `gain-error`, no check, 12 rounds | 63, 49 | 60, 44 |
| `poor-exploring --poor 4`, the same | 56, 47 | 53, 45 |

Together with a [limit on the typical variation](bug-offline-quarter-beside-poor-explorers.md) that was undone, on seeds from 91001, six noisy fleets went from -1013, 21, -71, 9, 4 and 25 to 24 to 47. Four fleets of 11 with three faulty sites went from
-1715, 27, -12 and 36 to 16, 50, 24 and 30.

Neither rule applied in 32 other fleets on seeds from 91000: `standard`, `no-poor`, `poor-largest`, `poor-exploring`, `low-participation`, `wrong-meter --dominant-faults`, `hard`, `field`,
the eight simulators of `benchmarks/tasks`, Pendulum and Hopper. Four of them were run with both builds, and scored the same.

**Cost.** Widely exploring sites are now limited also if they are between a quarter and half of the fleet: by 2 to 5 points above.
The two noisy fleets that fell to 14 and -2 used to overshoot, which started a dispute. Without the noise they scored 10 and 5 before this fix.
A fleet that the shared range holds without a dispute can thus stay at the best operator, which belongs to the [open part of that guard](../../open/bug-quarter-errs-near-the-policy.md#still-open).

**Tests.** `one_noisy_log_beside_a_faulty_quarter_leaves_the_release_above_the_best_operator`, `the_range_stays_limited_with_over_a_quarter_of_wide_sites` and
`wide_sites_beyond_the_minority_count_confirm_the_others`.

## The noisy log still counted as exploration

The test's fleet scored -23 on a processor without BF16. The noisy site had 16% of the first round's weight, supported setpoints that it never ran, and raised the typical
variation, which cut the honest sites' votes to between 0.46 and 0.84. Its model's error in the states was 0.27 of their variance, against at most 0.003 at the others.

**Fix.** A site whose error exceeds the typical one 20-fold has no vote, and no part in the typical variation of the votes.
