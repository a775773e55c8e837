# A site whose clock is far ahead renews its certificate every 10 s (open)

**Found by** a tester of the site agent and connectors, once, with a clock that was 200 days ahead.

**Cause.** The site judges by its own clock whether a renewal is due, so each new certificate is due at once.

**Not attempted.** `run_renewal` could double its pause while a new certificate is still due. A fixed pause would delay the recovery from
a certificate that a replica with a wrong clock has signed.

**Test.** `test_site_whose_clock_is_ahead_does_not_renew_a_new_certificate` is the expected failure, and showed the bug in 10 of 10 runs.
