# A recovery dropped the zones

Case: `recovery-drops-zones`. **Found by** a tester of the operator's tools.

**Symptom.** A standby then moved a majority into one zone.

**Cause.** `recover` rebuilt each configuration from the name and the address.

**Fix.** It keeps the zone of the file that it replaces. Without that file, name the replicas as `NAME=HOST:PORT@ZONE`.

**Test.** `test_recovery_keeps_the_zones`.
