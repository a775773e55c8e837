# A run without an active site never ended

Case: `run-without-sites-never-ends`. **Found by** a tester who checked the record of requests under faults.

**Symptom.** The run ignored `--quorum-timeout`.

**Cause.** No round opens without a site, and only a round had that timeout.

**Fix.** The run fails after the quorum timeout, and names the cause.

**Test.** `run_without_an_active_site_fails_at_the_quorum_timeout`.

**Cost.** A run that is started before any enrolment waits 15 minutes by default, and no longer for ever.
