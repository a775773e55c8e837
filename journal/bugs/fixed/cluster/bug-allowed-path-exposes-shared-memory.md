# One allowed directory below `/dev/shm` gave a command all of it

Case: `allowed-path-exposes-shared-memory`. **Found by** a tester of the fix that gave commands their own mounts.

**Symptom.** With `/dev/shm/cache` in `sandbox.allowed_paths`, a reference command deleted the node's runtime record.

**Cause.** A `/dev/shm` of the call's own would have hidden the allowed path, so the shared one was made writable.

**Fix.** The allowed path is mounted into the call's own `/dev/shm`. Denying the runtime directory would be no fix: Landlock would then forbid reading new files beside it, such as Python's semaphores.

**Test.** `allowed_path_in_shared_memory_protects_its_siblings`.

**Limit.** If that allowed path has a denied part, or the node's data directory is in `/dev/shm`, the command still gets the shared one, as the manual says.
