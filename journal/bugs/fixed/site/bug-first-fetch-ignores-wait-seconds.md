# A run waited for a whole first fetch beside a usable log

Case: `first-fetch-ignores-wait-seconds`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** The site trained after 130 s instead of 10.

**Cause.** The wait for the first rows ignored `logs`.

**Fix.** A site with `logs` waits only for `wait_seconds`.

**Test.** `test_partial_first_fetch_neither_delays_a_run_nor_replaces_the_policy`.
