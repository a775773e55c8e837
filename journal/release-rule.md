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
- A gate that is independent of the score's offset would need a scale, such as the gain over the untrained version. That is zero at
  the start, where it would refuse every noisy step. I did not build it: the release rule has no tolerance, so an offset
  can waste a night but cannot release a worse policy.
