# A renewal that the site cannot store hides the certificate's expiry

Case: `failed-renewal-hides-certificate-expiry`. **Found by** a tester of release 0.2.0.

**Symptom.** With a read-only `credentials_directory`, the cluster shows a full lifetime and no problem while the certificate in
use expires.

**Cause.** The cluster records each issued certificate as the site's. The site discards one that it cannot
store, and does not report that.

**Fix.** A holder first writes a temporary file to its credentials directory, and requests no certificate if that fails. The
cluster thus keeps the expiry of the certificate in use, and its log no longer grows by an entry per retry. Between runs, the
heartbeat reports the failure as the site's problem. If storing fails after that check, the problem is reported, but the
recorded expiry is too late until a renewal succeeds.

**Test.** `test_certificate_that_cannot_be_stored_is_reported_and_not_counted_as_renewed` in
`tests/operations/test_clocks.py`. It advances the agent's clock by 200 days, since a lifetime of 45 s could end on a loaded machine.
