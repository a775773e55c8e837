# A reference command could delete the runtime records

Case: `reference-command-deletes-runtime-record`. **Found by** a tester of the guards of 0.4.0.

**Symptom.** After a command had run `rm -rf /dev/shm/*`, a restart of one process beside a dead replica stopped all commits.

**Cause.** The sandbox granted all of `/dev/shm`.

**Fix.** A command gets an empty `/dev/shm` of its own. See [the decision](../../../decisions/cluster/private-files.md).

**Test.** `command_changes_neither_the_nodes_files_nor_its_shared_memory`.

**Cost.** That directory is on the node's disk. The fault remains without unprivileged user namespaces, or if `sandbox.allowed_paths` covers `/dev/shm`.
