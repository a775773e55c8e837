# A site without a log kept the page about its removed policy

**Found by** a tester of the operator's tools, as a lead.

**Symptom.** `local` removed the policy of a site whose log was gone, but its `plant.html` still described that policy.

**Cause.** A page is computed from the log, so no night rewrote it.

**Fix.** The page is removed with the policy.

**Test.** `test_site_without_a_log_keeps_no_page_about_its_removed_policy`.

**Cost.** None.
