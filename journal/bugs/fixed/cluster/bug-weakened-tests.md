# Tests that were weakened after a failure

K39, J38, J39, J42 and J44. **Found by** reviewers of release 0.2.0.

- **K39, fixed.** The straggler test's minimum share had been lowered to 0.3. `crates/cluster-sim/tests/stragglers.rs` requires 1/3
  again.
- **J38, fixed.** `silence_minority` removed paused replicas from the clients' list. Now a client fails over after a timeout, and keeps
  a read and an upload pending at the hung node, so its first answers after the pause are checked.
- **J39, fixed.** The checker no longer excuses an old build's untrained release. Its excuse for `malformed` rejections
  after a change of the upload layout ended with the support for mixed builds (60df1413).
- **J42, fixed.** `test_dashboard_names_missing_sites_and_nodes_and_keeps_the_focus` repeated runs until one site was merged. Now one
  run of the default length must merge it. That test then failed in 2 of 4 runs, from [a bug in the merge](../learner/bug-flag-lapses-in-small-round.md).
- **J44, fixed.** The fault test's own clients collapsed when CPU was short ([fault-test.md](../../../decisions/cluster/fault-test.md)), so it did not check overload. A client now resumes an upload at a node that has timed out,
  and doubles its timeout up to 20 s while every node does. `test_client_completes_an_upload_that_takes_longer_than_its_timeout` shows that, and the campaign `overload` stops all replicas for three quarters of the time beside a flood.
  **That check is weaker than it first was:** it required publications during the overload, and since 11b500d1 only an upload in each of three new rounds, and a publication afterwards. A second reader rejected that change.
  That campaign requires an upload in each of three rounds meanwhile, and a publication only afterwards. Its first form required publications under the overload, which depend on the speed of the machine, so no test checks those.

## Weakened after 0.2.0

**Found by** a [second reader](../../../measurements/second-reading.md), who rejected four changes. Each old check runs again beside the present test.

- **A reversed meter without a diagnosis.** An expected failure: [a late plant adopts a harmful policy](../site/bug-late-site-adopts-reversed-meter.md).
- **The shortfall at a cliff, 30 raised to 230.** An expected failure: [it is 196](../../open/bug-trial-exceeds-old-limits.md).
- **The first day's deviation, 1.2 raised to 2.5.** Restored under the old policy. Under the hostile one it is an expected failure: [2.11](../../open/bug-trial-exceeds-old-limits.md).
- **A trial of 20 days without a night.** An expected failure: [it saves nothing](../../open/bug-trial-needs-a-night.md).
