# A site reads the other sites' weights and flags (E23, open)

Found by [a reader of the documents](bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** A site's credentials fetch a version's upload list, with every site's weight, disagreement and flag.

**Cause.** A site verifies that list against the manifest's hash, which covers those values. No fix has been attempted.

**Expected failure.** `test_site_cannot_read_the_evidence_of_other_sites`.
