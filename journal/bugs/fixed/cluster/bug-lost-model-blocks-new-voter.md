# A lost model that the ledger still names blocked a new voter beside a dead one

**Found by** reading, after [a recovery had learned to forget such models](bug-lost-model-stays-in-ledger.md). A ledger that 0.4.0 has recovered still names them.

**Cause.** A membership change excused a missing file only if every future voter had answered.

**Fix.** A majority's answers suffice if the change adds a voter and removes none, and no silent voter is a recorded holder. A removal and the detachment of an archive still need every answer.

**Test.** `tests/operations/test_lost_model_membership.py`.
