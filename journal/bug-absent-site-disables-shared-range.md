# One absent honest site turns the shared range off (open)

Case: `one-absent-site-disables-shared-range`. **Found by** a tester of the [guard against wide explorers](bug-quarter-errs-near-the-policy.md).

**Symptom.** With `unmetered-shortfall --dominant-faults` at 3 of 12 sites and one honest agent paused, `local` released a policy that scores -2,877, with 35% of the demand
unmet. With all sites it scores 19; 0 is the best operator. Without one honest log, seeds 52020 to 52022 score -11, -45 and -2,706 instead of 42, 42 and 19. One fleet of 24
fell from 45 to 35, and one of 120 scores 13.

**Cause.** `find_wide_minority` and `Extrapolation::new` take a quarter of the round's members. Three of 11 are over a quarter, so no site counts as wide.

**Repair, not tried.** Take a quarter of the round's roster, which `MergeInput` does not have yet. Rounding up would cover only three absent sites of 120.
It changes every round with an absent or flagged site, so it needs measurements on clean fleets.

**Expected failure.** `a_quarter_of_the_fleet_stays_a_minority_while_another_site_is_absent`.
