# `savings` pooled a revoked site's last figure

**Found by** a tester of the operator's tools, as `savings-pools-revoked-site`.

**Symptom.** `savings` printed a mean of 18.0% at 3 plants, and the dashboard 2.0% at 2.

**Cause.** The command took every site with a heartbeat, and the dashboard only those that receive releases.

**Fix.** Both use `SiteStatus::receives_releases`, as does the `summary.json` that `savings --summary` reads.

**Test.** `test_savings_omits_a_revoked_site`.

**Cost.** None.
