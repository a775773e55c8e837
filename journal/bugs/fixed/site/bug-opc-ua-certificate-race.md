# Two first starts could pair one OPC UA key with another's certificate

**Found by** a review of release 0.4.0.

**Symptom.** Simultaneous first starts could leave a key beside another certificate. That was read in the code, and not reproduced.

**Cause.** The agent and `control` share the directory, and each tested for the certificate before it wrote two files.

**Fix.** The directory is locked meanwhile.

**Test.** `concurrent_first_starts_get_one_certificate`.
