# Replicas of an earlier 0.3.0 build could not decode new commands

**Found by** the tester of the operator's tools.

**Symptom.** With one replica on the newer build and two on 9dd7eef, a restore stopped the cluster, and the two reported a corrupt ledger. `nodes list` asked for no upgrade.

**Cause.** `AttestSigner`, `AdoptTask`, six tables and several rules were added under ledger version 3, which 9dd7eef also declares.

**Fix.** They are ledger version 4, and apply from its `Upgrade` entry. With the tester's script, all three replicas stay ready, and `status` names the two to upgrade.

**Cost.** An upgrade from 9dd7eef cancels the active run, as one from 0.2.0 does.

**Test.** `commands_of_version_4_wait_for_its_upgrade`. `newer_format_is_reported_and_not_misread` now uses format 5.
