# After a change of `discount`, a merge of two sites made a reversed meter adopt

**Found by** a tester of the fix in bug-veto-ignored-under-changed-task.md, which had caused it.

**Symptom.** A plant with `opposite_effect` adopted the unchanged release, and gave setpoints on 200 of 200 rows.

**Cause.** A run whose task differed only in `discount` could end a flag. Every task change clears `majority_effect_signs`, so a merge of two sites could not judge the meter.

**Fix.** Only a run with the hash of the release's task ends that task's flag or replaces its effect signs.

**Test.** `test_merge_of_two_sites_clears_no_reversed_meter_and_keeps_a_clearance` in tests/operations/test_clearance.py.

**Cost.** A run under another `discount` no longer ends a flag that the release's task raised, even after a repair.
