# A reference command that took over 600 s failed every follower's health check

**Found by** a tester of the core, as a lead.

**How it showed.** With `timeout_seconds = 900`, a command that took 610 s and was broken only on the leader failed the run, although two replicas could run it.

**Cause.** The request for a follower's score had a fixed timeout of 600 s.

**Fix.** The timeout grows by twice `reference.timeout_seconds`, since the call can wait behind another.

**Test.** `health_check_outlasts_the_timeout_of_the_reference_command` checks the request's timeout. The case takes over ten minutes; run once with the fix, it passed the leadership on.
