# A command that refused a future period failed every fetch

**Found by** a tester of the site's programs. Case: `refused-future-period-fails-every-fetch`

**Symptom.** The error named no period, and no row was fetched.

**Cause.** A request for a day of next year measures the output without rows, and its error ended the fetch.

**Fix.** The fetch continues, and expects at most a header for a period without rows.

**Test.** `test_command_may_refuse_a_period_in_the_future`.

**Cost.** A command that hangs takes two timeouts to fail.
