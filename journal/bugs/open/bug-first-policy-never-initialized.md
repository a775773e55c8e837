# Alternating sizes kept a fleet from its first policy (partly open)

**Known issue (wrong rows or no advice).** A price that is twice as high at over a quarter of the sites can be taken for a plant
size, so that the shared file ignores it. If those sites are then flagged, that costs two rounds a night.

Case: `two-high-prices-stop-first-night`. **Found by** a tester of the fix for [a minority of large plants](bug-shared-policy-on-unlike-plants.md).

**Symptom.** If a price was 2 to 3 times as high at just over a quarter of the sites, every round published an untrained version, and the
night released nothing. Two of five sites showed it before that fix, which widened it to two of six and three of ten.

**Cause.** The first policy waited for two consecutive rounds with the same sizes. Sizes come from the unflagged sites, and flags depend on
the sizes. With the price as a size, the expensive sites seemed to be in the same states as the others, and were flagged for their opposite
gradients. Without those sites there was no size, so the next round accepted them again. The wait had no bound, nor had that for the site constants.

**Fix.** `may_defer_first_policy` bounds both. After a run's second round, only a round with a new site may defer the first policy, and the last
round never does. Otherwise the merge keeps the sizes in which its states were drawn, and initializes the policy.

**Test.** `a_fleet_gets_a_first_policy_although_sizes_and_flags_depend_on_each_other`. A first version, in which the expensive sites' gradients did not
follow the price, did not alternate: they stayed flagged without the size too.

**Cost.** A run of two rounds gets a first policy in sizes that its flags have not corrected. Before, it got none.

## Later nights

**Symptom.** The first round of a later night proposed the price as a size again, and the expensive sites were flagged for that whole night.

**Cause.** The statistics do not tell a price from a load; only the gradients under the new sizes do. A trained policy's sizes could change only
in a run's first round, before that evidence exists.

**Fix.** A run that has published new sizes corrects them once, if they rest on sites that are then flagged as `reversed_effect`. A last round does not.

**Tests.** `a_high_price_is_no_reason_for_a_flag` and `a_reversed_meter_does_not_undo_the_new_sizes_of_a_later_run`.

**Cost.** Such a fleet spends two rounds of every night on the sizes, and its expensive sites are flagged in one of them. The merge state has format 3, and still reads format 2.

**Still open.** The price stays a size if the gate refuses the correction, or if no gradient changes its sign with it. The shared file then cannot read it.
An observation with `optional = true` is never a size. A test of the factor or a second proportional column would undo
`sizes_are_found_if_two_of_six_plants_are_large` for some fleets, so neither was tried. The expected failure is `a_high_price_that_reverses_no_gradient_is_no_size`.

## Large plants that join a trained fleet

**Found by** the developer of the fix above.

**Symptom.** If a trained fleet of equal test plants got two that are 15 times as large, they were flagged as `reversed_effect` in every night.

**Cause.** The first round evaluated them without sizes, and the unflagged sites showed none.

**Fix.** If all sites' statistics give other sizes than those in which they were evaluated, a flag for a reversed effect is provisional, and that site counts
in the proposal. The correction withdraws the sizes if it is flagged with them too. So this needs a run of three rounds.

**Tests.** `large_plants_in_a_later_run_are_not_flagged` and `sizes_are_withdrawn_if_the_large_plants_are_flagged_with_them_too`.

**Cost.** Large plants that are flagged either way cost two rounds of every night, if they are over a quarter of the fleet.
