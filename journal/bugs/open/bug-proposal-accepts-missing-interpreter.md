# `tasks propose` accepts a reference command that cannot start (open)

**Known issue (stalls and crashes).** A reference command whose interpreter no replica has fails only at the start of the next run. Start a short run after activating a new command.

**Found by** the developers, and shown on real processes by a tester of the clients' histories.

**Cause.** A proposal loads the reference log, but does not [run the command](../../decisions/cluster/task-bundle.md).

**Options, none of them built.** A trial call on the answering node decides too little, since only a majority of the replicas needs the software, and a call can take longer than a request may.
A search of `PATH` misses a script's own interpreter. A fix needs a check on every replica beside the sites' checks, whose results `tasks show` lists and `tasks activate` requires.

**Expected failure.** `test_proposal_of_a_command_without_its_interpreter_is_refused`.
