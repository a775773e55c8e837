# The cluster kept a plant's monthly totals after its consent ended

Case: `ended-consent-keeps-monthly-totals`. Found by a tester of the clients' record.

**Symptom.** After a withdrawal, a plant set `share_costs = false`, and `savings` still gave its amounts.

**Cause.** The agent sent the deletion only if its latest policy record had a measured saving.

**Fix.** An agent without `share_costs` sends the deletion at each start and in each epoch. No local record decides that, since the record can be lost.

**Test.** `test_site_without_consent_and_without_a_policy_deletes_its_monthly_totals`.

**Cost.** One more request per start, which writes nothing unless the cluster has totals.
