# A flagged site was merged in a round that missed another site

Case: `flag-lapses-in-small-round`. **Found by** a developer who replaced [a weakened test](../cluster/bug-weakened-tests.md) (J42).

**Symptom.** In a fleet of three, a site with a wrong unit was flagged in most rounds. In a round that missed one honest site, it got half
of the weight, and the dashboard stopped naming it.

**Cause.** Each comparison needs three sites, and used only the round's own. A quorum of three sites is two.

**Fix.** Such a round also compares with the statistics of the run's absent sites. Their gradients are not stored, so a site that was excluded
stays excluded while none of its actions has three voters.

**Test.** `a_site_stays_flagged_in_a_round_with_too_few_sites_for_a_comparison`.

**Cost.** The merge state keeps its format, so it does not say why a site was excluded: inflated gradients are called `reversed_effect` in such
a round. A run whose first rounds have only two sites still [cannot compare them](../site/bug-wrong-meter-in-a-fleet-of-two.md).
