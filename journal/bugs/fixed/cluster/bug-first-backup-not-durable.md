# A first backup did not sync its new directories

**Found by** a reviewer of the code, with `strace`.

**Symptom.** `backup` reported success before the entries of its own directory and of `blobs` were durable. No loss was reproduced.

**Cause.** A new directory needs an fsync of its parent.

**Fix.** The command syncs `blobs` and each directory above it before it replaces the ledger. A parent that it may not open is skipped.

**Test.** None: only a power loss shows it. `strace` confirms the calls.
