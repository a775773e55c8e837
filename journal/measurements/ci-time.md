# The time of CI

**Problem.** `.ci/run` took 27 to 33 minutes on 32 cores. A whole run needs 188 CPU minutes, which is 6 minutes of those cores.

**Cause.** Every step ran in sequence. `cargo test` runs one executable at a time, and pytest had four workers that took whole files.
Most cluster tests wait for timers.

| Change | Effect by itself |
|---|---|
| Install packages during the build | The installation (101 s) is hidden behind the cold build (114 s) |
| Lint during the tests, at idle priority and in its own target directory | No longer on the critical path |
| `tools/run_tests.py` runs the Rust executables beside pytest | The longest job counts, instead of the sum |
| 16 pytest workers; only tests that share a module's fixtures stay together | The 45 cases of `test_agent_recovery.py` spread over all workers |

**Priorities.** Tests that only compute run under `SCHED_IDLE`. A nice value would not do: sites train and replicas score at a low
priority themselves, and their tests have deadlines.

**Not chosen.**

- nextest starts a process for each test, so the shared models of `advice` and `safety` would be fitted again for each. It would also be
  one more program to install.
- Configurable timeouts for the two tests that sleep 70 and 35 s. They no longer lengthen the run, and they test the real values.

**The first parallel run** had a load average of 250 from other work, and took 20 minutes. Two of 698 Python tests failed:

- `list_live_pids` reported a replica or site of a finished night as alive. The launcher reaps every child before it exits, and `pid_max` was
  32,768, so the likely cause is a reused pid. The helper now also checks the process's arguments.
- A test of a reversed meter assumed that one of three rounds would merge all three sites, but each was sealed at its quorum of two.

A later run under that load found a fault of the agent. It warned of another agent's upload only if a poll showed the receipt first. If its own
upload met the conflict first, it stored the other's receipt silently, and `test_two_agents_with_one_identity_are_reported` timed out. It now checks both.

In another, `pessimist recover` took 38 s against the fault test's limit of 30, nearly all of it before its first write. The likely cause is its probe for a working cluster: an attempt
at a hung address lasts for the client's connect timeout of 30 s. With three paused replicas, the command took over 30 s. The probe now ends after 15 s, and the command took 15.2 s.

**On an idle machine,** a cold run took 591 s, of which the build took 120 s and pytest 466 s. It found two more races:

- An agent's check of the previous active task could end after a run had begun, and erase the problem that the run's import had reported. Such a result is now dropped.
- `test_release_whose_task_a_restore_lost_...` expected no policy after a second release, and passed only if it looked before the installation. A recovery now returns the run, so that release
  brings its own task. The test expects no policy before that release, and the right task after it. No second reader has checked this change.

**With the archive,** six further runs failed, three of them beside other work:

| Failure | Cause | Change |
|---|---|---|
| The checker raised `KeyError` | A restore cleared the upload layouts, but not their times | Both are forgotten together |
| Two seeded tests on a processor without AVX-512 | [Rounding](../decisions/learner/bf16-products.md) had hidden a bug of the merge | That was fixed, and the tests use AVX2 everywhere |
| Two health reports disagreed | Inferred: a failing disk's message alternated between the probe's error and an upload's | The first cause stays |
| A recovery lost a suspension | It ended on one site's report, before a site that it did not know | It begins again for such a site |
| `recover` took over 30 s | It waited for dead nodes behind the relays, and synchronized each model five times | Neither happens now |
| A planted violation went unreported | The sites had returned the latest version, so the edit skipped none | The edit also announces a version |
| An upload was rejected while its worker was down | Inferred: three replicas had stored it before the worker, and the test deleted their copies | The test stops one replica first |
| Three tests used the previous Raft protocol version, or lacked `--sole-replica` | They had not been run with the change | Updated |
| `revoke_site`: no merged upload within 30 s, at a load over 150 | **Not established**; the history was deleted before it was read | None |
| The storage simulation hung in `flush_log` | Inferred from the stacks: the log's writer had stopped after a failure, and a write that raced with the drop of its queue never completed | The writer closes the queue, and fails what remains in it |
| "run 1 ended completed after 36 rounds" | The run ended between a backup and the loss of all disks. The sites return the run, but no round's record | The checker counts the rounds that it saw after the backup, and the manual lists that loss. A second reader showed that this credited the next run's lost round to a short run, so the run's own counts now bound it |
| A revoked key had five open connections instead of four | Inferred: a new connection was answered before the oldest was aborted | It is served only afterwards |
| A fuzzed page extended a recovery's chain | Inferred: the mutation only changed the encoding of a valid signature. A probe found such bytes: the format byte, trailing bytes, and four DER tags of the certificate. The failing mutation was not recorded | Such a page is sent without its last record, and the chain is checked after every page |
| A health message was not in the reply | The test searched the raw JSON, which escapes a quoted path | It decodes the reply |
| A heartbeat had a release, but no adoption | `released/` is written before `latest/` | An installed policy always has one |
| `resume_memory_snapshots`: no publication within 30 s, at a load of 300 | **Not established.** The leader logged its merge, and the reference command never reached its first write | An unmet expectation now saves each replica's phase and thread states |
| The same test, with no release in the heartbeat | Its search for `"release":1` also matched outside the health, so the previous row's cause may have been wrong | It searches for the neighbouring keys |
| A reversed meter was not flagged | The last round waited for a third site only once that had reported its progress, and otherwise for 30 ms | It waits for a live site that has uploaded in the run |
| The test of action gradients saw no penalty | A wider dynamics model changed its seeded rollout, which then hardly exceeded the constraint. The gradients matched | The constraint's maximum is 0.5 instead of 0.7; the assertions are the same |
| Prometheus reported a lagging replica | Debian's build keeps its series in `/var/lib`, so the alert compared with the cluster of the previous run, minutes earlier | The test has its own storage path |
| A held site kept a withdrawn policy after two forced recoveries | The only other site had applied the withdrawal, but was still searching for the point where its chain diverged when all replicas were destroyed, so it had stored no record. A delay of 2 s in that search reproduced it every time | The test waits for the stored record, which is what the promise covers. Acting only after the search would delay a withdrawal, and a full disk must not |
| One of 96 concurrent changes was not logged | A later request raised the operator's high-water mark past a change that was applied but not yet logged | The node keeps the set of logged changes |

**After a search for further races** ([operations](races-in-operations-tests.md), [other tests](races-in-other-tests.md)), pytest has 12 workers instead of 16, which leaves the sites' and replicas' low-priority threads more CPU time.
That change's effect on failures was not measured by itself. The next three cold runs passed, in 709, 607 and 556 s. In the first, a probe's 10 ms of CPU time took at most 126 ms, and its `fsync` at most 172 ms.

**Beside other work, at a load of up to 455,** a run took 1,609 s, and five tests failed:

| Failure | Cause | Change |
|---|---|---|
| A task change in `control` | The task changed before the first start had connected, so the awaited line appeared only once | The test waits for that line first |
| The gate's test saw a score of the previous run | A small step on the model's grid repeated a refused candidate, whose score the script had kept | The refused scores are deleted between the runs |
| Three campaigns missed a liveness bound | Inferred: starvation. Their logs show pings over loopback timing out, and each step advancing, but in 3 to 10 s | None |

In a later run, a paused agent continued, and a page test failed. The shell that had started CI in the background exited in that second, and Linux sends `SIGCONT` to a process group that becomes orphaned. Start a background run with `setsid`.
