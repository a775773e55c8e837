# A reference command's children outlived the replica

Cases: `reference-command-outlives-replica`, `reference-children-survive`. **Found by** a tester of release 0.2.0.

**How it showed.** After SIGTERM of a replica, or SIGINT or SIGKILL of `local`, the simulator that a wrapper script started ran on with
no timeout, beside the next check.

**Cause.** The parent-death signal reaches only the direct child, and only a thread of the replica killed the process group.

**Fix.** Each call has a watchdog: a shell that reads a pipe from the replica, and kills the command's process group when the pipe closes.
That covers every way in which the replica can end. The command stays the leader of its group. In the watchdog's group, a command such
as `timeout 60 simulator` would have left it, since `timeout` creates its own. The child reports its group before `exec`. The first
version had the replica report it after the start, and the test failed once under load, when the replica died in between.

**Test.** `simulator_does_not_survive_a_killed_caller`.

**Cost.** One more process for each call, and a replica with a reference command needs `/bin/sh`.
