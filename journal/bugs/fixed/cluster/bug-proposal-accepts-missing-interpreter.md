# `tasks propose` accepted a reference command that could not start

**Found by** the developers, and shown on real processes by a tester of the clients' histories. The proposal was accepted, and the next run failed.

**Cause.** A proposal loaded the reference log, but did not look for the [command's program](../../../decisions/cluster/task-bundle.md).

**Fix.** The replica that accepts a command looks up its program, the interpreter in its `#!` line, and the program that `env` starts there. It refuses the proposal if one is missing or not executable.
It runs nothing, since a call can take longer than a request may.

**Tests.** `test_proposal_of_a_command_without_its_interpreter_is_refused`, `program_is_refused_only_if_it_or_its_interpreter_is_missing`.

**Cost and limits.** Only the answering replica looks. It refuses a program that only the others have, and accepts one that only it has. A missing library or a denied path still shows only in a run.
