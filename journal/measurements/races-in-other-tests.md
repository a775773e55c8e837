# Races in the tests outside `tests/operations`

**Problem.** About 4 in 10 runs of CI failed once, each time in another test ([the list](ci-time.md)). These causes were sought before they fired.

**Method.** Each test was read beside its code. The tests also ran with a preloaded library that stalls random threads at libc calls for up to 0.5 s, and the Rust
clusters for up to 2.5 s. The tests of `control` also ran with stalls of up to 1 s in their Python servers. The load average was 30 to 400.

## A killed reference command blocked its node

This explains the silent stall of `resume_memory_snapshots`, in which the leader logged its merge and the command never reached its first write.

- The fault test preloads libfaketime 0.9.10 into every replica. It shares a semaphore with the replica's children, and holds it in each `stat`.
- A leader needs only one follower's score, so the other's command is often killed. Of 3,000 calls of `check.sh` that were killed within 20 ms, 4 left the semaphore locked.
- Landlock's rules call `fstat`, before the command's timeout begins. With the semaphore taken from outside, a node logged its merge and then nothing.
- A blocked follower goes unnoticed until it becomes the leader, or the other follower is down.

The product has no fault here. `tools/harness/no_semaphores.c` makes `sem_open` fail, and libfaketime then shares nothing. Wrong guesses: the low priority of the
scoring threads (the merge does not run on them), and a lock that a fork inherits (the child calls nothing that takes one).

## Learned numbers depended on the load

With three or more sites, a round can be sealed without one. Two nights of `local` on one fleet of five merged 5, 5, 5, 4 and 5, 5, 3, 5 sites, and ended with different
scores. About 120 tests use such a policy, among them all of `control`. `--min-grace` now sets the API's `min_grace_ms` in `runs start` and `local`. With `2m`, two
nights under stalls had identical scores and estimated gains. Tests of kills, interrupts and bad logs keep the default timing.

## Other causes

"Seen" means in CI or under stalls. The others follow from the code.

| Assumption | What really happens | Change |
|---|---|---|
| `released/` is complete once `release.json` is. **Seen** | The agent still removes `pending-release.json` | The copy takes the agent's lock |
| A node uses a certificate once its file has changed. **Seen** | It stores it first | The test waits for the node's health |
| An admission right after a restart succeeds. **Seen** | It is refused as unavailable if the membership changes meanwhile | The test repeats it, as a client does |
| A moved replica keeps running. **Seen** | [A bug of the product](../bugs/fixed/cluster/bug-moved-replica-yields-to-original.md) | Fixed |
| Rounds continue beside two replicas with one-way API links. **Seen** twice | [A bug of the product](../bugs/fixed/cluster/bug-one-way-links-stall-scoring.md) | Fixed |
| A free port stays free until `local` binds it | Another `local` can choose it; roughly estimated at 1% of CI runs | `local` reserves the number with a UDP socket |
| A second read of a heartbeat is no older than the first | Replicas exchange them with a delay, and each command picks a replica | Five page tests use one replica |
| A page lists no problem after a run | It lists a site that the run missed | `--min-grace` |
| A missing page is 404 at once | After 2 s the dashboard answers 502 | The test waits for the cluster's answer |
| A link that is blocked after a node's start carried nothing | The node's thread already runs | It is blocked before the start |
| The Python server answers within 0.4 or 0.5 s | A garbage collection of asyncua's nodes takes 0.35 s of CPU time | Two tests of `control` allow 2 and 3 s |
| Wrong clocks start a run within 3.4 s | It took 1.1 to 2.2 s in 9 campaigns, and the delays can add up to over 3 s | The fault lasts 3 s longer, in every campaign |
| The last advice row has the last release | Only 5 rows had it in one campaign | The planted violation sets that hash |
| The staging proptest always passes | It had no seed. It passed 8,000 cases | It has a seed |

## Suspects without a finding

- The expected failure on `building` scores -27.00488 against -25.11461 with both 2 and 3 threads, to the last digit.
- In one run of all campaigns, `two_tasks` included, the slowest wait took 27% of its timeout. That run missed the stall of `impaired_minority`.
- `test_only_rows_of_the_present_get_setpoints` held at 400 random times within 90 days.
- After a leader's pause, `status` showed both other replicas ready in 25 of 25 trials.
- In 9 `fleet` campaigns, the adopting plant gave at least 30 setpoints, which seven planted violations need.
- A dashboard that changes to the outage page and back loses the keyboard's focus. One test would notice, if an overload caused that outage. It was left.

## Second reading

| Change | Verdict |
|---|---|
| 1cfbc8e9, the gradient test's constraint at 0.5 | As strict: the assertions are unchanged, and one of them still requires the penalty's effect |
| 128a7247, Prometheus's own storage | Stricter: old series could also have supplied a missing metric name |
| ccd30891, the wait for the stored withdrawal | As strict; the test concerns a decision that the site holds |
| [The operations tests](races-in-operations-tests.md): waits before a kill or a read, `wait_for_leader`, the texts of problems | As strict. No expected value changed |
| `require_all_sites` in the clearance tests | As strict for clearances. The last round's wait for a third site now has only the ledger's test |
| The returned revocation, and `test_idle_connections_make_room_for_a_new_client` | They now wait, for what is promised only eventually. A burst faster than the node's closing is no longer tested |
| `test_killed_agent_resumes_and_wiped_agent_rejoins` | **Weaker at first:** the run went on until 12 receipts existed, so lost ones went unnoticed. It now allows only the last receipt to be missing, which is as strict |
| ce7b9864, the audit beside a paused replica | A new test, which waits for conditions only |
