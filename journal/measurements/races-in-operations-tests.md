# Races in the operations tests

**Problem.** About 4 in 10 full CI runs had one intermittent failure, each time another one. [The earlier ones](ci-time.md) were fixed
after they had failed. This search tried to find the rest of `tests/operations/` first.

**Method.** Each test was read beside the code that it depends on, with one question: does the awaited condition imply what the next step
assumes? The tests also ran under two preloaded libraries that stall threads at random libc calls, at load averages of 30 to 330:

| Stalls | Tests | Failures |
|---|---|---|
| Agents: up to 400 ms after 3 to 40% of fsyncs. Nodes: up to 150 ms | 380 | 3 |

## Causes

"Seen" means that the test failed under stalls. The others follow from the code, and were not reproduced.

| Assumption | What really happens | Change |
|---|---|---|
| A site without a policy has stored the withdrawal. **Seen** in two tests | The lease applies before `decisions.bin` is written | `wait_for_stored_release` waits for the heartbeat that follows the write |
| A node's first `awaited_replica` names only the stopped replica. **Seen** | It also names one that is still starting | `wait_for_problem` takes the expected text |
| A withdrawal in `latest/` is in the history | Different tasks write them | The test waits for the record |
| A returned withdrawal implies the returned revocation | They are separate commits | The test waits for the revocation |
| A closed round implies the receipt in the site's history | The site appends it after the reply | `wait_for_receipts` |
| A run merges every running site, as the clearance tests need | A round can be sealed at its quorum | `require_all_sites` enrols silent sites until the quorum needs the others |
| A round's uploads are final when the run ends | The third site's upload can still be recorded | That site is suspended |
| A given replica has the last commit or model | A majority has it | `wait_for_replica`, or a wait for the file |
| The status always has a leader | It has none during an election | `wait_for_leader` |
| A replica with a good disk stays ready beside two faulty ones | Impaired leaders pass the leadership on, 2 times in one run of the test | `check_problem` ignores only replies that name the election |
| A command right after a node's start succeeds | `status` gives up after 5 s without a leader; 2.9 s were measured | `wait_for_nodes` comes first |
| The first heartbeat after a restart is the new process's | The cluster keeps the previous one | The previous one is made distinguishable |
| An idle connection is closed before 25 more are accepted | Another task closes it, and can lag | The client waits for the descriptor count. Without the closing, that wait times out |
| One replica at a time runs the reference command | A second one could read its score file between creation and write | The file is only appended to |

No product code changed: none of these assumptions is a documented promise.

## Wrong guesses, and what was left

- A rollback's policy file holds the verdict, so it should differ if only one of two runs merged three sites. A paused site changed nothing:
  logs of 600 rows never give a clearance.
- A replica that was paused during a run had the latest model after the next command. The wait for the file stays, since only a majority is promised.
- Unplanned elections would break `test_hung_follower.py`. There was none in 52 clusters of three, although the failure detector's minimum is 350 ms.
- Runs of 1,000 rounds could end too early. No test published over 42 versions under load.
- The certificate of 45 s is due after half of that, and the agent checks every 2.25 s. So it fails only after a stall of 20 s.
- A port stays locked until its pytest worker exits. With several suites running, 787 of 2,676 pairs were locked. A stale runtime record names
  its data directory, so it does not affect a new cluster at that address.
- `policy hold` and `withdraw` wait 3 s for the cluster's confirmation, which four tests need. No such command took over 2 s.
