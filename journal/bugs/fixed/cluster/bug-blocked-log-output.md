# A process stopped working while its log output blocked

Case: `leader-with-blocked-log-output`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** With the reader of the leader's standard error paused, no version was published, and every node reported ready. An agent
blocked in the same way.

**Cause.** Each log call wrote to standard error itself.

**Fix.** One thread writes the log. A caller waits up to 0.5 s for its line, and after one such timeout nobody waits until the queue is
empty. `tracing_appender::non_blocking` was rejected, since a kill or `process::exit` would lose the last lines, which explain it.

**Test.** `test_agent_works_while_nobody_reads_its_log`.

**Cost.** A switch between threads for each line. While the reader stalls, lines beyond 10,000 are dropped.
