# A renewal overwrote the credentials of a rotation

Case: `renewal-overwrites-rotated-credentials`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** A node that renewed between the copy of its new credentials and its restart wrote a certificate for its old key beside the
new key. No replica started.

**Cause.** `install_certificate` assumed that the directory still holds the key in memory.

**Fix.** If key.pem holds another key, the renewed certificate is only presented.

**Test.** `renewal_keeps_the_credentials_that_replaced_the_holders_own`.

**Cost.** None.
