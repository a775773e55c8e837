# A reference command could change the node's resource limits and priority

**Found by** a tester of the guards of 0.4.0, as a lead. `prlimit --pid $PPID` in a command changed the node for the rest of its life, and a limit of 0 open files would stop it. Linux permits `renice` likewise, unless the node has capabilities.

**Cause.** Linux permits these calls within one user, and neither Landlock nor a user namespace restricts them.

**Fix.** A seccomp filter skips each call that sets limits or scheduling by a process ID, and reports success. A PID namespace was rejected without a trial: it needs a further fork of the node for the whole call, and a new `/proc`.

**Test.** `command_changes_its_own_limits_and_priority_but_not_the_nodes`.

**Cost.** A simulator can no longer pin its threads or limit its children by their IDs; `taskset COMMAND`, `nice` and `ulimit` work. The filter knows only the native system calls of x86-64 and AArch64.
