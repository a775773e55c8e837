# An uncommitted history file was never deleted

**Found by** the developers, as a limit of [the design](../../../decisions/cluster/long-history.md).

**Cause.** If a late upload is rejected between a failed move of its round and the next attempt, that attempt writes another file. The sweep skipped every history file.

**Fix.** The sweep deletes a file once its round has moved to another one that this node can read, and that has each of its rows.
Any other file stays, since its move can still commit, or it has rows that a recovery lost.

**Test.** `uncommitted_file_is_superseded_only_by_a_readable_file_with_all_of_its_rows`.
