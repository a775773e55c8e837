# With read-only credentials, `status` failed once a node was added

Case: `status-fails-with-read-only-credentials`. **Found by** a tester of the operator's tools.

**Symptom.** It could not write `replicas.toml`.

**Cause.** A failure to store the new addresses, which are only a cache, failed the command.

**Fix.** The command uses them from memory.

**Test.** `test_status_works_with_read_only_credentials_that_lack_a_node`.
