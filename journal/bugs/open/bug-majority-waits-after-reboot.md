# A running majority waits after a reboot beside a silent replica (partly open)

**Known issue (stalls and crashes).** A replica that reboots beside a recently silent one [can stall
rounds](../../../docs/guarantees.md#restarts) until the other returns, or until `nodes resume-without`. A replica that returns from an
exclusion after another has fallen silent can stall them too.

K34 and K35. **Found by** a tester of release 0.2.0.

**Symptom.** A majority with intact disks published nothing after a restart or a partition beside a silent minority (K34). A
replica was excluded although it had returned and reported ready (K35).

**Cause.** A restarted replica cannot tell its disk from an old one, so it waited for all others, or for their exclusion.

**Fixed part.** In 0.3.0 a restarted process continues with any majority, on its runtime record:
`any_majority_of_restarted_processes_commits`. The changelog says that a ready replica now counts in the quorum. The trials with
partitions and the race of K35 were not repeated here.

**Open part.** By docs/recovery.md, replicas still wait if one reboots before a silent one is excluded, which now takes 300 s, or
if an excluded one returns after the others have lost their majority. [restart-recovery.md](../../decisions/cluster/restart-recovery.md) has the design.
No further fix has been attempted.

**Expected failures.** `majority_commits_after_a_reboot_beside_a_replica_that_is_not_yet_excluded` and
`majority_commits_when_an_excluded_replica_returns_beside_a_silent_one`. [The guarantees](../../../docs/guarantees.md#restarts) give, for each, the history
in which continuing would lose data.
