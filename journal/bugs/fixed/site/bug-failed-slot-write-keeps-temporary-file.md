# A failed download kept a full disk's last bytes

**Found by** a tester of the site agent.

**Symptom.** With 64 KiB free, the agent's failed writes used them up, and live advice stopped.

**Cause.** `Storage::write_slot` kept its `.tmp` file after an error.

**Fix.** It removes the file.

**Test.** `failed_write_leaves_no_temporary_file` in crates/agent.

**Cost.** None.
