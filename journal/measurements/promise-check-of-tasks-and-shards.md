# The promises, checked on tasks, shards, history files and staged releases

A tester who wrote none of the code read it, and then ran directed scenarios and the fault test's recorder and checkers on development builds.

## Bugs found

Reading found all of these, and random faults none. Each has a test that failed before its fix.

- [A recovery around an experiment lost production's lineage](../bugs/fixed/cluster/bug-recovery-around-an-experiment.md), in three ways.
- [A delayed tag could undo its removal](../bugs/fixed/cluster/bug-delayed-tag-of-another-task.md).
