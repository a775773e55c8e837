# `local` dropped new sites in the night after a recovery

Case: `local-recovery-drops-new-sites`. **Found by** a tester of the operator's tools, in 0.4.0.

**Symptom.** A new site got no policy, and could keep the night from its quorum.

**Cause.** Its agent started during the recovery, and exited for good if it called between the end of that and its registration.

**Fix.** Only the sites that have run before, or that the ledger knows, start during the recovery. All start again after the registration.

**Test.** `test_new_site_starts_after_a_recovery_and_trains`.
