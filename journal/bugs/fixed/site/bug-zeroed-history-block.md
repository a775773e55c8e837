# Zeros in the history erased all later records (zeroed-history-block-erases-receipts)

Found by a tester of release 0.2.0.

**Symptom.** With a zeroed sector in `history.jsonl`, the audit passed on 3 of 20 receipts and the agent truncated the file.

**Cause.** Any line with a zero byte was taken for the unsynced end that a power loss leaves.

**Fix.** Manifests are fsynced, so zeros before an intact manifest are damage, and an error that keeps the file. Later zeros
cannot be told from a power loss: they are logged, and the agent copies the end to `history.incomplete-TIME` before it
truncates. Refusing all zeros was rejected, because an agent must start after a power loss.

**Test.** `zeroed_bytes_never_erase_later_records`.

**Cost.** An agent with such damage does not start, as with any other damaged line. That includes a power loss during a
manifest's fsync that stored the manifest but not an earlier block.
