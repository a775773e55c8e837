# One dead replica of five was never excluded

Case: `five-replicas-one-dead-stall`. **Found by** a tester of release 0.2.0.

**Symptom.** With one of five long dead, a restart of two others stopped all rounds.

**Cause.** A minority was excluded only if exactly a bare majority remained.

**Fix.** Already fixed in 0.3.0: restarted processes continue with any majority, and one of five is excluded. The case passes,
also with the runtime records deleted as in a reboot and `exclusion_delay_seconds = 20`. A reboot before the exclusion [still
waits](bug-majority-waits-after-reboot.md).

**Tests.** `any_majority_of_restarted_processes_commits`, `exclusion_of_one_of_five_needs_exactly_its_releases`.
