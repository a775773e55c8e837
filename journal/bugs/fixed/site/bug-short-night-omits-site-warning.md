# A short night of `local` did not name a site that could not train

**Found by** the second reader of a [changed test](../cluster/bug-test-expects-every-upload.md), as a race in that test.

**Symptom.** With a bad log among four sites and a run of about a second, 0 of 8 nights printed the warning.

**Cause.** `local` read the sites' problems only every 2 s during the run.

**Fix.** It also reads them when the run ends. Then 8 of 8 nights printed the warning.

**Test.** `test_bad_log_is_reported_and_does_not_stop_the_other_sites` covers it only on a machine where its run takes under 2 s. A shorter night would make the test
depend on the bad site's agent starting before the others finish.

**Cost.** One request.
