# Races in the operations tests

**Problem.** About 4 in 10 full CI runs had one intermittent failure, each time another one. [The earlier ones](ci-time.md) were fixed
after they had failed. This search tried to find the rest of `tests/operations/` first.

**Method.** Each test was read beside the code that it depends on, with one question: does the awaited condition imply what the next step
assumes? The tests also ran under two preloaded libraries that stall threads at random libc calls, at load averages of 30 to 330:

| Stalls | Tests | Failures |
|---|---|---|
| Agents: up to 400 ms after 3 to 40% of fsyncs. Nodes: up to 150 ms | 380 | 3 |
| Every process: up to 1.5 s at 0.4% of I/O calls and 6% of file operations, after the first fixes | 386 | 5 |

## Two timeouts of the product

- **`audit` gave each replica one attempt.** A client abandons a request after 0.6 s if another node answers pings, and this client had no other
  node to ask. So a brief stall made the audit "incomplete", which failed three tests under stalls, and many run an audit. It now retries for the
  command's usual 10 s, which a dead replica therefore adds. `test_audit_waits_for_a_replica_that_stalls_briefly` failed before the change.
- **`policy hold` and `withdraw` waited 3 s for the cluster.** Without a writable disk they fail after that, and four tests need the
  confirmation. Under stalls such commands took up to 3.7 s. The timeout is now 10 s.

## Causes in the tests

"Seen" means that the test failed under stalls. Those without a mark follow from the code, and were not reproduced.

| Assumption | What really happens | Change |
|---|---|---|
| A site without a policy has stored the withdrawal. **Seen** in two tests | The lease applies before `decisions.bin` is written | `wait_for_stored_release` waits for the heartbeat that follows the write |
| A node's first `awaited_replica` names only the stopped replica. **Seen** | It also names one that is still starting | `wait_for_problem` takes the expected text |
| A withdrawal in `latest/` is in the history | Different tasks write them | The test waits for the record |
| A returned withdrawal implies the returned revocation | They are separate commits | The test waits for the revocation |
| A closed round implies the receipt in the site's history | The site appends it after the reply | `wait_for_receipts`. After a kill, only the last upload may lack its receipt |
| A run merges every running site, as the clearance tests need | A round can be sealed at its quorum | `require_all_sites` enrols silent sites until the quorum needs the others |
| A round's uploads are final when the run ends | The third site's upload can still be recorded | That site is suspended |
| A given replica has the last commit or model | A majority has it | `wait_for_replica`, or a wait for the file |
| The status always has a leader | It has none during an election | `wait_for_leader` |
| A replica with a good disk stays ready beside two faulty ones | Impaired leaders pass the leadership on, 2 times in one run of the test | `check_problem` ignores only replies that name the election |
| A command right after a node's start succeeds | `status` gives up after 5 s without a leader; 2.9 s were measured | `wait_for_nodes` comes first |
| The first heartbeat after a restart is the new process's | The cluster keeps the previous one | The previous one is made distinguishable |
| An idle connection is closed before 25 more are accepted | Another task closes it, and can lag | The client waits for the descriptor count. Without the closing, that wait times out |
| One replica at a time runs the reference command | A second one could read its score file between creation and write | The file is only appended to |
| Removing a link hides the archive. **Failed always** after cbce5954 | The link is now resolved once, and no write creates the directory | The webhook's test renames the directory |

None of these assumptions is a documented promise. A second reader found each change as strict as before, except a wait for 12 receipts
that a continuing run always satisfied. That test now compares the receipts with the cluster's uploads.

## Wrong guesses, and what was left

- A rollback's policy file holds the verdict, so it should differ if only one of two runs merged three sites. A paused site changed nothing:
  logs of 600 rows never give a clearance.
- A replica that was paused during a run had the latest model after the next command. The wait for the file stays, since only a majority is promised.
- Unplanned elections would break `test_hung_follower.py`. There was none in 52 clusters of three, although the failure detector's minimum is 350 ms.
- Runs of 1,000 rounds could end too early. No test published over 106 versions under load.
- The certificate of 45 s is due after half of that, and the agent checks every 2.25 s. So it fails only after a stall of 20 s.
- A port stays locked until its pytest worker exits. With several suites running, 787 of 2,676 pairs were locked. A stale runtime record names
  its data directory, so it does not affect a new cluster at that address.
- **Left as it is:** a node reports no quorum after 3 s without a leader's heartbeat. The strongest stalls caused that in two tests: the followers that reach
  only the leader, and a backup beside a stopped replica. The report is correct, so only a retry could hide it. Without stalls, 900 readiness checks of such a follower all passed.

## Second reading of [the other tests' changes](races-in-other-tests.md)

| Change | As strict as before? |
|---|---|
| `--min-grace` in the tests of `local`, `control` and the pages | Yes: no assertion changed. They no longer run with the default grace, which the fault campaigns and the operations tests do |
| One replica for five tests of the pages | Yes for the pages. The other page tests still read forwarded heartbeats |
| The dashboard's 502 is repeated before a 404 is expected | Yes: any other status still fails |
| Longer delays and timeouts for the gateway that drops requests, and for the second service | Yes: a dropped request or a second writer still fails the test |
| No semaphore in libfaketime; the lock around the copy of a release | Yes: both concern only the set-up |
| A wrong clock lasts 6 to 7 s instead of 3 to 4 | Stricter: it has more time to start a run |
| The planted loss of a lease also sets the installed hash | Yes: the checker must report the same violation |
| A refused admission is repeated; the wait for a node's new certificate | Yes: the refusal is a retryable error, and both still fail if the result never comes |
