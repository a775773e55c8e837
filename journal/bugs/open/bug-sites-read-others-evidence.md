# A site reads the other sites' weights and flags (E23, open)

**Known issue (leaks and access).** Every site can read the other sites' weights, disagreements and flags.

Found by [a reader of the documents](../fixed/cluster/bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** A site's credentials fetch a version's upload list, with every site's weight, disagreement and flag.

**Cause.** A site verifies that list against the manifest's hash, which covers those values. No fix has been attempted.

**Why it stays.** No promise forbids it: a site may read the versions, and 0.2.0's security page states that sites see each other's weights. Withholding
the list would end a site's check that no version names an upload that it never sent. Moving the values out of the hashed list needs a new ledger version,
and would still leave them in every version that is already published.

**Expected failure.** `test_site_cannot_read_the_evidence_of_other_sites`.
