# One absent honest site turns the shared range off

Case: `one-absent-site-disables-shared-range`. **Found by** a tester of the [guard against wide explorers](../../open/bug-quarter-errs-near-the-policy.md).

**Symptom.** With `unmetered-shortfall --dominant-faults` at 3 of 12 sites and one honest agent paused, `local` released a policy that scores -2,877, with 35% of the demand
unmet. With all sites it scores 19; 0 is the best operator.

**Cause.** `find_wide_minority` and `Extrapolation::new` took a quarter of the round's members. Three of 11 are over a quarter, so no site counted as wide.

**Fix.** Both take a quarter of the round's roster, which includes absent and flagged sites (`count_minority`). Three other voters must remain, but an absence never
lowers the count below a quarter of the members. A round in which every site reports and none is flagged has the same count as before.

The roster for the shared range alone repaired the tester's three fleets (24 to 44), but left seed 41006 at -166. With the roster in the dispute too, it scores 38.

These seeds, from 61000, were chosen before the measurement. The sites were kept absent by a temporary patch of `compare`. Fleets have 12 sites and `--scale 0.1` unless stated.

| Fleets | Before | After |
|---|---|---|
| Faulty, one honest site absent, fleet check, 10 rounds | 15, 14, -29, 13, -749, -1364, -8, -2222 | 36, 14, -6, 36, 18, 38, 49, 43 |
| Faulty, three honest sites absent, no check, 15 rounds | -969, 32, 19, 29, -1939, 19 | 35, 44, 21, 35, 15, 35 |
| Faulty, every site present, no check, 15 rounds | 44, 41, 0, 42, 38, 35, 53, 49 | The same |
| With 3 or 4 sites absent: six `standard` (two of 8 sites), and two each of `hard`, `district` and `reactor` | | The same |
| Six `low-participation`, and four `wrong-meter --dominant-faults` | | The same |
| `poor-exploring`, two honest sites absent | 48, 30 | 42, 30 |

The tester's `local` run now scores 19. One faulty fleet of 120 with four honest sites absent scores 40.

**Cost.** The last row: an honest quarter that explores widely is now limited during an absence too.

**Limits.** With four honest sites absent, seed 41006 scores -53: the median site's deviation rises, and too few states count as unconfirmed. Seed 61002 scores 0 with every site.
Three faulty sites on a roster of 11 are over a quarter, and turned the shared range off until [a later fix](bug-noisy-site-disables-shared-range.md).

**Tests.** `a_faulty_quarter_causes_a_conflict_while_honest_sites_are_absent`, whose policies cost 42 and 52 before and 1.3 now,
`a_quarter_of_the_fleet_stays_a_minority_while_another_site_is_absent` and `an_action_of_a_quarter_of_the_active_sites_is_unconfirmed_while_another_site_is_absent`.
