# Alternating sizes kept a fleet from its first policy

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

**Still open.** A lone disturbance that differs at a minority still counts as a size, since the statistics do not tell a price from a load. The first
round of a later night can propose it again, and if the gate accepts that version, the expensive sites can be flagged for that night.
An observation with `optional = true` is never a size. The expected failure is `a_high_price_is_no_reason_for_a_flag`.
A test of the factor or a second proportional column would undo `sizes_are_found_if_two_of_six_plants_are_large` for some fleets, so neither was tried.
