# A night without one of four sites released a costlier shared file

**Found by** a developer, with `benchmarks.consecutive_nights` (scenario `absence`, 4 sites, seed 9101, which is now a tuning seed). The site policies were not harmed.

**Symptom.** The cost of `policy.onnx` against the own operators went from -0.4% to +41% on `field`, and stayed there. On `buildings` it went from -7.2% to -2.9%.

**Causes.**

- On `field`, night 1 released version 3 of 13, and night 2 continued from version 13. Its three evaluators scored every version alike, and a tie replaces the release.
- On `buildings`, the file without a context was fitted again to the three present plants, and one of them went from -9% to +11%. The fleet check scores only the policies with a context.

**Fixes.** While the merge reports `basis=Missing`, a version needs a lead of one point over the release. Ties elsewhere still replace it, since a fleet without evidence could otherwise never get a new release.
And without an external check, a fleet of under 64 sites keeps its file while a quarter to half of them are absent for the whole run.

**Tried.** Giving every constrained fleet with sizes a relative policy also kept the `field` release, but its first night scored -89 instead of -78, and stored policies would have started anew.

**Cost.** The file lags the site policies until the absent sites return, are revoked, or have missed 30 runs. A kept policy is no longer released again under a new number.

**Tests.** `evaluators_without_evidence_do_not_replace_the_release_while_the_basis_is_missing` and `file_without_a_context_stays_while_a_quarter_of_the_sites_is_absent`.
