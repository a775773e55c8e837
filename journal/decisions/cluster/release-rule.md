# What a run may release

## Problem

The first merge without a reference log changes no policy, but was released: once a score of -0.35 was replaced by -4832. A missing
cached score of the released policy counted as "release", and cached scores outlived an edit of the check. With released versions
1, 8, 1, 0, 8, 5, a rollback chose 0.

## Decisions

- The score cache is gone. It saved at most one check per run, since a candidate never repeats. A run scores the released version
  itself, and releases nothing without that score.
- Holding releases after every task change was the simplest rule, but would stop the night after an edit of the discount. If the
  columns are the same, the new check scores the old policy. Otherwise the fleet check compares with the logged operation, and another check
  leaves the decision to the operator.
- A rollback pops a stack. Comparing version numbers fails as soon as an operator has released an older version.

## A gate that an old version's lead cannot stall

New logs, or an edited check, can put the latest version over 2% below the best. Every candidate starts from the latest, so
every later round was refused.

| Option | Verdict |
|---|---|
| Publish the best model again in the run's last round (fca163f) | Removed. It listed uploads as merged whose critics it did not use, which breaks P2. |
| Start the run from the best model | Not built. The fleet check has no scores before a round, so this needs a version without uploads, which `ledger.json` allows only for version 0. It also discards the merge state. |
| Compare only with the run's own best | Not built. Drops of 2% would compound over nights. |
| **The comparison with the best refuses only a candidate below its parent** | Chosen. With constant scores nothing changes, since the parent is then within 2% of the best. |

### Hidden drops

That rule alone let drops compound under the fleet check. Where the honest sites' differences have both signs, false evaluators can
make a slightly worse candidate beat its parent, and then nothing compared it with the best version.

The experiment gave the ledger the paired scores of 120 synthetic sites, of which 30 always claim a gain for the candidate. Each candidate
changes an honest site's gain by -0.4 points, plus uniform noise of 2 points either way. The table has the honest sites' mean loss under
the latest version, in points, as the median of 20 seeds. The 2% are 1.4 points.

| Rule | After a night of 30 rounds | After 10 nights |
|---|---|---|
| Always within 2% of the best, which can stall for good | 3.0 | 3.9 |
| Or no worse than the parent | 11.1 | Not measured |
| **That, and no further below the best than the run's first version** | 3.0 | 10.7 |

No worse version was released under any rule, and without false evaluators all three lose 1.3 points in a night. A run's first version
can still widen the gap, since the ledger cannot tell a hidden drop from new logs. The price of the bound is that judges who join
within a run can stall the rest of that run. Its frequency was not measured.

## A constant in an external score

A constant of 1,000 times the gain made the 2% accept any policy. An offset-free limit needs a difference of scores.

| Option | Verdict |
|---|---|
| A setting for the score's zero | Not built. Whoever knows it can subtract it. |
| 2% of the gain over the untrained policy | Not built. With a gain of 10% of the cost it is ten times stricter than today's gate, for checks that have no offset. |
| **A quarter of that gain, besides the 2%** | Chosen, and not tuned. It binds only where the gain is under 8% of the score. |

The limit starts when a trained version beats the untrained one. If the untrained policy is disastrous, an offset still widens
the gate up to a quarter of that large gain. The fault test's scores were a constant plus noise, so its initial policy now scores
2,000 less, which keeps the 2% as the boundary under test.

This limit has since been removed: see [bug-night-without-better-candidate.md](../../bugs/fixed/cluster/bug-night-without-better-candidate.md).
