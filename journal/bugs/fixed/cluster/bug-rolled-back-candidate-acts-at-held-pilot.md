# A rolled-back candidate kept acting at a held pilot

Case: `rolled-back-candidate-acts-at-held-pilot`. **Found by** a tester of the clients' histories.

**Symptom.** A version that had been released earlier became the candidate, and was rolled back. A held pilot's lease still named it.

**Cause.** A site's list of releases omitted ended candidates, so the lease permitted the version under its earlier release.

**Fix.** The list keeps the candidates that a rollback or a withdrawal has ended. The rule that a rollback takes back a version under every release then applies, as without staging.

**Test.** `rollback_of_a_candidate_takes_back_its_version_under_every_release`.
