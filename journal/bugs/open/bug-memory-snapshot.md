# A replica resumed from a memory snapshot forgets acknowledgements (J9, open)

**Known issue (lost or forked data).** A replica that resumes from a snapshot of a virtual machine's memory can forget what it
acknowledged. Reboot it before it reaches the network.

Found by a reader of the journal of release 0.2.0.

**Symptom.** a and b commit an entry while c is down. a stops, and b is put back to a snapshot of its disk and its memory.
b and c then elect a leader without the entry. `entry_survives_a_memory_snapshot_while_its_other_holder_is_down` shows this
by putting back the runtime record with the disk, and is expected to fail.

**Cause.** The state of b and c is exactly that of a history in which b was paused and the entry never existed. In that
history they must elect a leader, so no rule that reads only their memory, disks and messages can help.

**Options.**

- Treating a jump of the clock as a reboot makes every paused or migrated machine wait for all replicas. It also misses
  the resume itself, since a guest's clock is usually corrected later.
- Only the hypervisor knows, through the VM generation ID. Reading it needs a virtual machine to test with, and was not built.

`docs/guarantees.md` states the assumption that memory is never rolled back.
