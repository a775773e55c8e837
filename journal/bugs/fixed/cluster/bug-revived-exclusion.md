# An old disk revived an exclusion that had ended

**Symptom.** a and b excluded c. b died, c returned, and a and c published after `nodes resume-without b`. a then rebooted onto an earlier disk, formed a quorum with b, and
overwrote c's log. A removed b with an old disk did the same.

**Cause.** Recovery omitted the minority if all remaining disks stored the exclusion, assuming that one of them was current. A waived or removed partner never deleted its copy.
Three further checks in 0.3.0 caught the case without a reboot. With one, a and b could not tell it from a power loss of both.

**Fix.** Exclusions are deleted. A rebooted replica needs a commit without it, every voter, or the [archive](../../../decisions/cluster/archive.md).

**Cost.** Without an archive, a reboot beside a dead replica waits for it, or for `recover`.

**Tests.** `old_disk_loses_nothing_whichever_replica_was_silent` and `old_disk_and_removed_replica_form_no_quorum`, with and without a reboot and an archive.
