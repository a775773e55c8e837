# A fine log with extra rows leaves the multiples of the step after a missing row

**Found by** a tester of the fixes to reports and import. 0.2.0 has it too.

**Symptom.** With 1% of the rows missing, the selected rows are on average 14 s off the multiples in a one-minute log with an extra row about every 10 minutes. They are 20 s off in a
5 s log that is stamped 0 to 2 s late. A setpoint is then paired with a transition that partly belongs to the next one.

**Cause** (read, not traced). An extra row within half an interval of a missing one passes for that row with jitter, after which `find_row_in_phase` does not search. Many extra rows
also fail `has_low_jitter`. In the 5 s log, the neighbor of a missing row can be within the tolerance, so that no chain ends there.

**Failed attempts.** Both were compared on 432 logs of 1,000 steps, with intervals of 5 to 300 s, jitter, up to 10% missing rows, up to 30% extra rows, and two phases.

- Ignoring the rows between two that are one interval apart helped logs on the multiples with 30% extra rows (76% of the rows off the phase became 53%, and 17% became 0). But logs off the multiples
  or with jitter lost up to 14% of their transitions and kept no better phase.
- Accepting only a row that has a neighbor one or two intervals away improved the tester's first log only from 14 s to 11 s, and not the second. Two logs with 150 s rows got worse (54% became 72%).

Two earlier searches dropped rows of complete exports (`bug-short-gap-shifts-import-grid.md`).

**Test.** The expected failure `a_fine_log_with_extra_rows_keeps_its_phase_after_a_missing_row`.

**Closed** by [the resampler](../../../decisions/import/resampler.md). Steps start on a fixed grid, so there is no phase to search. `a_fine_log_with_extra_rows_keeps_its_phase_after_a_missing_row` passes.
