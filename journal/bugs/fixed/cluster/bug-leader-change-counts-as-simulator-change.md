# After an election, runs failed as if the simulator had changed

Case: `leader-change-counts-as-simulator-change`. **Found by** a tester of the cluster's core.

**How it showed.** Three machines scored 100.12, 100 and 99.88. Once the third led instead of the first, every run failed.

**Cause.** A run's start compared only the leader's score with the published one.

**Fix.** A score has changed only if no majority reproduces it.

**Tests.** `run_continues_if_a_majority_reproduces_the_published_score_but_the_leader_does_not`.
