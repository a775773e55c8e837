# A worker's key can commit a reference command

**Known issue (leaks and access).** Whoever holds a worker's key can commit any command through the Raft port, and so have the replicas run a reference command that the authority has not approved.
Protect a worker like a replica, and revoke a stolen one with `keys revoke node`.

**Found by** a tester of the guards, by reading the code. It repeats on nodes in one process; the unchanged program never sends such a command.

**Cause.** The answering node checks the authority's approval, and the command does not carry it. The Raft port treats every node's certificate alike.

**Options, none of them built.** A check at the leader is not enough, since that port also accepts appends and membership changes from any node.
Either the ledger stores a signed approval that each replica verifies before it runs a command, which the stored tasks lack, or workers get a certificate role with fewer calls, which needs new credentials.

**Expected failure.** `worker_cannot_store_a_new_reference_command`.
