# A second reading of the changed tests and the closed bugs

A reader who wrote none of the code read the changes to existing tests, checkers and benchmarks since f2dfc6be, and each bug that was closed in them. No figure was measured again.

## Closed bugs

| Bug | Verdict |
|---|---|
| [A file overrides an operator](../bugs/open/bug-policy-file-overrides-operator.md) | **Reopened.** No code had changed. The two cases of the removed expected failure give the file different inputs, so that test is back |
| [Residual violations](../bugs/open/bug-residual-violations.md) | **Reopened.** The limit cycle is fixed, but 1.6 points remain on `independent`, and their cause is a guess |
| [The decline after a peak](../bugs/fixed/learner/bug-decline-after-peak.md) | **Partly reopened.** Its test passes unchanged, but `reactor` [declines by 15 points](../bugs/open/bug-policy-still-declines-after-peak.md), which had moved into another bug's file |
| [Undersupply](../bugs/fixed/learner/bug-reward-pays-for-undersupply.md) | Holds. One row cannot show it, and the veto uses the blocks that can. A fall of under 4% is still paid |
| [Harm among equal plants](../decisions/learner/minority-loss-at-equal-plants.md), [a stop between rows](../bugs/fixed/supervisor/bug-stop-between-rows-counts-as-violation.md) | Limits. Both histories give the same input. The gate's promise is in the manual of 0.3.0 |
| [A wrong reading](../bugs/fixed/supervisor/bug-spike-or-wrong-reading.md) | A limit under the existing test's bound of 5%. Under the target of 8%, a reading of this size could be forgiven once |
| [A slow network](../bugs/fixed/supervisor/bug-slow-network-biases-savings.md) | Holds. The new test requires 75% refusals instead of 63%, and a true interval for all others. The removed expected failure required 100% of a statistical test |
| [Absent sites](../bugs/fixed/learner/bug-offline-quarter-beside-poor-explorers.md) | Holds. Its test passes unchanged, on a tuning seed |
| [Scores below 0.2.0](../bugs/open/bug-scores-below-release-0-2-0.md) | Its test had passed by 2 points. The next change of the learner reopened it |
| The weak sensor, the unlogged cost, idle connections, the outdated root, the uncommitted record | Fixed. No assertion was loosened |

## Changed tests

No other test, checker or simulator became weaker.

- The fuzz test of decisions exempts a signature's envelope if it keeps the certificate's body and the last 64 bytes of both signatures. That also exempts the first bytes of each signature, and
  the issuers' certificates. A missing verification still fails it, and it now checks the chain after every page.
- The test of `savings` with unknown rewards declares their rate, since the supervisor now prevents that loss. A new test covers the default.
- The privacy tests' relay refuses a patch, so they still search each whole upload.
- A unit test of the merge went with the shrinking of distant gradients, and its neighbour now checks the rule that replaces it.

## Races in new tests

These were found by reading. None had failed.

| Test | Race | Fix |
|---|---|---|
| The stale archive's webhook | It renamed the archive just as the delivery's record was written. A write that has checked the directory recreates it, and the rename back then fails | It removes a link to the directory |
| History files | It deleted each replica's copy after a recovery, although replicas fetch those later. It also read a file that a repair may delete | It waits for the copies, and tolerates that deletion |
| Staged releases | Its candidate was the version before the release of a nondeterministic night, which can be untrained | It takes the latest other version |

Two margins remain. The test of read-only credentials needs a renewal within a certificate's 45 s. That of idle connections leaves 25 descriptors for connections that are still closing.
