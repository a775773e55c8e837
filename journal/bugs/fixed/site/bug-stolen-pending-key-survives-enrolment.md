# A stolen copy of a site had the key of its next enrolment

Case: `stolen-pending-key-survives-enrolment`. Found by a tester of the site agent.

**Symptom.** After a refused `enrol`, the site's directory was copied. The site was revoked and enrolled again, and the copy then enrolled with the used token and uploaded.

**Cause.** A refused `enrol` left its pending key, and the next one used it for another token. The ledger takes a request with the current key for a retry.

**Fix.** A pending key is stored under its token's hash, so a new token always gets a new key.

**Test.** `test_copy_of_a_site_lacks_the_key_of_its_next_enrolment`.

**Cost.** An enrolment whose reply an earlier release lost needs a new token.
