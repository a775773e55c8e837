# A site reads the other sites' weights and flags (E23)

**Fixed** in ledger version 5: the hashed list has only each upload's site, round, hash and base version. The evidence is in a table of its own,
which only operators read. Sites are refused the earlier lists, and their audit says so. A salted hash of the evidence in each entry was rejected: no promise covers
the evidence, and it would double the list that every site audits. `test_site_cannot_read_the_evidence_of_other_sites` passes. The rest of this entry describes release 0.3.0.

Found by [a reader of the documents](bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** A site's credentials fetch a version's upload list, with every site's weight, disagreement and flag.

**Cause.** A site verifies that list against the manifest's hash, which covers those values. No fix has been attempted.

**Why it stays.** No promise forbids it: a site may read the versions, and 0.2.0's security page states that sites see each other's weights. Withholding
the list would end a site's check that no version names an upload that it never sent. Moving the values out of the hashed list needs a new ledger version,
and would still leave them in every version that is already published.

**Expected failure.** `test_site_cannot_read_the_evidence_of_other_sites`.
