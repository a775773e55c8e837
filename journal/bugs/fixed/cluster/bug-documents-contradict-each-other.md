# The documents contradicted each other and the brief

**Found by** a reader of the documents of release 0.2.0, who listed 22 contradictions (X1 to X22) and 38 stated exceptions (E1 to E38).

**Cause.** Several pages stated one rule, and a change updated only one of them. In X1 to X5, the code falls short of the brief.

**Fix.** Each pair was compared with the code of 0.3.0, and the false side corrected. No code changed here, and no learning figure was measured again.

Each item that is marked open below has a file of its own, which states its present status.

**Test.** None compares prose with code. "Ran" marks what was checked on real processes. A one-off script found every command, option, link and
anchor of `docs/` and `deploy/` in `--help` or the tree.

## Contradictions

"Listed" means that the README's known issues had it at this reading. They now have every open one, and the linked files name the expected failures.

| No. | Subject | Resolution |
|---|---|---|
| X1 | Better than the best plant | **Open**, listed. It holds at 120 sites, but [not in small fleets of unlike plants](../../open/bug-shared-policy-on-unlike-plants.md), on `building`, or on one Hopper seed. |
| X2 | Bad plants drag the policy down | [Fixed for wrong meters](../learner/bug-pollution-in-small-fleets.md). **Open** [below three sites](../site/bug-wrong-meter-in-a-fleet-of-two.md), listed. **Open**, not listed: [a quarter that errs only near the policy](../../open/bug-quarter-errs-near-the-policy.md) can lead it below the best operator. |
| X3 | The brief's method and 20 MB uploads | The merge is the brief's, and the burst benchmark uses that size. **Open**, partly listed: a site trains its policy [once per release, or not at all](../../open/bug-critics-and-site-policies.md). |
| X4 | No gaps, and nothing disappears | guarantees.md has the whole promise again. A forced restore skips numbers rather than reuse one. **Open**, listed: [a restore loses upload records](bug-restore-loses-upload-records.md). |
| X5 | Never publish a drop of over 2% | `--release-uncompared` releases a published version on request, and bypasses no gate. **Open**, listed: [the fleet check's drops](../learner/bug-fleet-score-drop.md), [false evaluators](../learner/bug-false-evaluators.md), [a task's first version](bug-new-policy-skips-gate.md). |
| X6 | `round_refused` | Only sealed uploads get it; those of an open round stay pending (`save_refusal`). guarantees.md corrected. |
| X7 | `--bootstrap` after lost disks | Ran. It is ignored if only the data is lost. New copies of all node directories equal a first start, and create an empty cluster, whose versions an earlier site refuses. recovery.md, deploy.md and the unit corrected. |
| X8 | One wrong clock | [Fixed in the code](bug-wrong-clock-at-start.md). |
| X9 | The bound on false evaluators | Already resolved. Only reference-check.md states it, as `compute_paired_score` computes it. |
| X10 | Scores kept beyond a run | Fixed in the code: `local` compares no scores of two tasks. The ledger keeps scores only under the rules of 0.1.0. |
| X11 | Revoked for good | Ran. A site returns with a new token; `keys revoke` takes no site. security.md corrected. |
| X12 | A restore undoes no withdrawal or revocation | [Sites return both](../site/bug-restore-loses-withdrawal.md); security.md now says that one must have survived somewhere. **Open**, listed: [a backup of 0.1.0](bug-restore-without-signing-key.md). |
| X13 | The authority's key | Ran. Each replica holds it. deploy.md corrected. |
| X14 | A trial under a veto | Fixed in the code: nothing acts (`check_verdict`). |
| X15 | The fallback's length | Fixed in the code: always `FALLBACK_STEP_COUNT`, 12. control.md linked to the wrong page for it. |
| X16 | The logged maximum | It bounds the policy file (`find_action_space`), not a trial. site-policies.md corrected. |
| X17 | Savings of 120 sites | Already resolved: both figures are gone. |
| X18 | Violations in trials | Already resolved: the README's 0.6 rounds the 0.55 of trials.md. |
| X19 | Unreachable uploads | [Fixed in the code](bug-unreachable-upload-declared-lost.md). guarantees.md now says that a restore also uses `bytes_lost`. |
| X20 | A repeated enrolment | It succeeds with the same public key. Ran: a second `enrol` command is refused. api.md corrected. |
| X21 | The monitor's certificate | Ran. It lasts 20 years. operate.md corrected. |
| X22 | Mutual TLS everywhere | It covers connections to nodes. security.md corrected. |

The reading found three more, now corrected:

- local.md said that the shared policy does not check its input. Ran: its `is_valid` is 0 for NaN.
- method.md said that an upload holds no amount of money. It summarizes every observation, and the field form has a price among them.
- site.md asked to restart only the agent after an edit of `site.toml`. See E37.

## Stated exceptions

**Gone.** E17 (a far-off clock at the start). Parts of others: uploads held only by workers (E5), the shared file's unchecked input (E7), a clock that is behind at a forced
restore (E9), lost withdrawals (E10), the unrotated signing key (E11), plants' curves in versions (E23), a revoked key's connections (E25), and the lost hold and
consent (E27). E12 is gone for anyone with a backup, which holds the authority.

**Inherent**, or no loss, wrong answer or leak under default settings:

| Reason | Exceptions |
|---|---|
| More faults than the brief's minority of crashes | E1, E2, E5, E13, E27 |
| No message or file holds the information | E3, E4, E24, E33, E35, E38, and the token in E26 |
| The operator asks for it | E8 (`releases create`), E9 (skipped numbers), E20 |
| It costs only time or availability | E14 (waits), E16, E19, E21, E25 (connections), E37 (ran: another task's policy, or an ambiguous date or mark, is declined with its cause) |
| The machine or the plant's network must provide it | E25 (encryption at rest, Modbus) |
| It describes the tests | E18, E28 |

**Open: code could prevent these.**

| No. | What remains | Listed |
|---|---|---|
| E36 | Partly fixed since. A policy file [ignored a constraint on several values](../learner/bug-policy-file-ignores-compound-constraint.md), even one without lags. Ran on `generate --form field --with dither --sites 3 --scale 0.3 --seed 5` after 5 rounds: at the two adopting sites, `is_valid` was 1 on 5 of 6 and 31 of 4,781 logged rows that violate `customer_temperature`, and on none of 5,006 that violate `customer_pressure`. `advise` and `control` check both. | No |
| E37 | Fixed since. A running `advise --live` or `control` [silently kept](../supervisor/bug-edited-limits-ignored.md) the old `[limits]`. Ran with `advise`: it gave 79.6 after the minimum was raised to 99, and declined once restarted. | No |
| E23 | Every site [can read](bug-sites-read-others-evidence.md) each other site's name, weight, disagreement and flag in the upload lists. The brief needs only site, round and hash there. | No |
| E32 | Rows logged under a file that runs by itself [count as the plant's own operation](../learner/bug-policy-file-rows-count-as-own.md). | No |
| E34 | The [midpoint of `savings`](../supervisor/bug-slow-network-biases-savings.md) is biased, by 12% in one fleet, where a network settles slowly. | No |
| E22 | [A network memorizes a row](../learner/bug-memorized-row.md). | Yes |
| E10, E11 | The restores of X4 and X12. | Yes |
| E14, E15 | [A waiver beside an old disk](bug-waiver-with-old-disk.md) and [a memory snapshot](bug-memory-snapshot.md). Both need information from outside the replicas. | Yes |
| E26 | [A site that missed a rotation](../../open/bug-replaced-authority-at-offline-site.md). | Yes |
| E6, E7, E8 | The gate's gaps of X5, and [a decline that the check cannot see](../learner/bug-decline-after-peak.md). | Yes |
| E29, E30, E31 | X1, X2, and [residual violations](../../open/bug-residual-violations.md). | As above |
