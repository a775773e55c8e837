# A delayed request stored a site's totals after their deletion

**Found by** a tester of the clients' histories, by reading.

**Symptom.** A copy of `PUT /v1/sites/SITE/savings` that arrived after the site had ended its consent stored the monthly totals until the agent's next start.

**Cause.** The request has no sequence number, and the agent deleted the totals only once.

**Fix.** An agent without consent repeats the deletion after each run. A sequence number would need a counter that survives a restore of the site's directory.

**Test.** `test_site_without_consent_and_without_a_policy_deletes_its_monthly_totals`.

**Cost.** One request a night from each such site, which commits nothing. The totals stay until the end of the next run.
