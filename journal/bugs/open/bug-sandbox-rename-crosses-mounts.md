# A reference command cannot rename or link a file into an allowed path

**Known issue (stalls and crashes).** A reference command that renames or links a file from `TMPDIR` into one of `sandbox.allowed_paths` fails with "Invalid cross-device link", which it did not in 0.4.0.

Case: `sandbox-rename-crosses-mounts`. **Found by** a tester of the fix that gave commands their own mounts.

**Cause.** Each writable path is a bind mount of its own, and Linux renames and links only within one mount.

**Status.** The error names the cause, and the manual states the limit. A temporary file in the allowed path works. One writable mount for both would let the command change the modes of the node's files again.

**Expected failure.** `command_links_its_temporary_file_into_an_allowed_path`.
