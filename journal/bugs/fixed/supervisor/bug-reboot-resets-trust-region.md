# A start before the first lease reset the trust region

Case: `reboot-resets-trust-region`. **Found by** a tester of the site's programs. After a reboot, an offset that losses had shrunk to under 10 K was 22 K again, and repeated its harm.

**Cause.** A missing lease was handled as a withdrawal, and the initial region without a dither is the widest.

**Fix.** A lease problem only suspends the policy. A real withdrawal still resets the region, through the file's removal or the next policy's origin.

**Test.** `a_start_without_a_lease_keeps_the_trust_region`.
