# A reference command could make the authority's key readable

Case: `reference-command-changes-key-modes`. **Found by** a tester of the guards of 0.4.0.

**Symptom.** `chmod a+r` on `ca-key.pem` succeeded in the sandbox.

**Cause.** Landlock does not restrict a change of a file's mode or times.

**Fix.** A command runs in its own mount namespace, where only its own and the allowed paths are writable. See [the decision](../../../decisions/cluster/private-files.md).

**Test.** `command_changes_neither_the_nodes_files_nor_its_shared_memory`.

**Cost.** It needs unprivileged user namespaces. Without them the fault remains, and the node warns.
