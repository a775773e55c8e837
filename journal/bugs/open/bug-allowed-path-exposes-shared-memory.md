# One allowed directory below `/dev/shm` gives a command all of it

**Known issue (leaks and access).** If one of `sandbox.allowed_paths` is below `/dev/shm`, a reference command can write to all of `/dev/shm`, and so delete the node's runtime record.

Case: `allowed-path-exposes-shared-memory`. **Found by** a tester of the fix that gave commands their own mounts.

**Cause.** A `/dev/shm` of the call's own would hide the allowed path, so `list_mounts` makes the shared one writable.

**Not tried.** Bind the allowed path into the call's own directory before that replaces `/dev/shm`. Denying the runtime directory is no fix: Landlock would then forbid reading new files beside it, such as Python's semaphores.

**Expected failure.** `allowed_path_in_shared_memory_protects_its_siblings`.
