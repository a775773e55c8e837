# A reference command cannot rename or link a file into an allowed path

**Known issue (stalls and crashes).** A reference command that renames or links a file from `TMPDIR` into one of `sandbox.allowed_paths` fails with "Invalid cross-device link".

Case: `sandbox-rename-crosses-mounts`. **Found by** a tester of the fix that gave commands their own mounts. It is a regression from 0.4.0.

**Cause.** Each writable path is a bind mount of its own, and Linux renames and links only within one mount.

**Failed attempt.** One writable mount at the common ancestor of the call's directory and the allowed paths, with every other entry along those paths mounted read-only. The link then succeeded, but so did `chmod 755` on the node's
data directory: each ancestor of the call's directory must be on that mount. `command_with_an_allowed_path_cannot_change_the_mode_of_the_data_directory` now tests that.

Putting the call's directory into the allowed path was rejected without a trial. A command could replace it with a link, and the node would then write and delete through that link.

**Status.** The error names the cause, and the manual states the limit. A temporary file in the allowed path works.

**Expected failure.** `command_links_its_temporary_file_into_an_allowed_path`.
