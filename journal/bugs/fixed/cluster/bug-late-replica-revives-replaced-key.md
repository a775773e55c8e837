# A change of status made a recovery ignore a late replacement of the site's key

Case: `late-replica-revives-replaced-key`. **Found by** a tester of the fixes to the recovery.

**Symptom.** A site was suspended and resumed during a recovery. A late replica then returned that its key had been replaced, but the old key stayed valid.

**Cause.** One position dated both the status and the key, and the suspension moved it into the new epoch.

**Fix.** The ledger keeps the position of a key from an earlier epoch until the site enrols again, and compares a lost key with that.

**Test.** `late_replacement_of_a_key_outranks_a_change_of_status_but_no_enrolment`.

**Cost.** One row for each site after a recovery.
