# A site whose clock is far ahead renews its certificate every 10 s

**Found by** a tester of the site agent and connectors, once, with a clock that was 200 days ahead.

**Cause.** The site judges by its own clock whether a renewal is due, so each new certificate is due at once.

**Fix.** While each new certificate is due at once, `run_renewal` doubles its pause from a minute to a twentieth of the lifetime. A rotation of the
authority ends the pause. A fixed long pause would delay the recovery from a certificate that a replica with a wrong clock has signed.

**Test.** `test_site_whose_clock_is_ahead_does_not_renew_a_new_certificate`.

**Cost.** That recovery starts after a minute instead of 10 s.
