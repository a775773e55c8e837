# A veto waited for a failing download or a hung log

**Found by** a tester of the site agent.

**Symptom.** 60 to 90 s after a run had flagged it, a plant still gave setpoints on 50 of 50 rows.

**Cause.** A diagnosis applied only through a derivation, which a newer release postpones for up to 24 hours, and which reads the log without a timeout.

**Fix.** `PolicyStore::store_fault` first rewrites the verdict of the stored policy. A stricter finding also interrupts a running derivation.

**Test.** `fault_applies_to_the_stored_policy_without_a_derivation` in crates/agent.

**Cost.** One more write of the policy for each new fault, and one read of `latest/release.json` a second.
