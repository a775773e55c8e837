# A fine log with extra rows leaves the multiples of the step after a missing row (open)

**Found by** a tester of the fixes to reports and import. 0.2.0 has it too.

**Symptom.** With 1% of the rows missing, the selected rows are on average 14 s off the multiples in a one-minute log with an extra row about every 10 minutes. They are 20 s off in a
5 s log that is stamped 0 to 2 s late. A setpoint is then paired with a transition that partly belongs to the next one.

**Cause** (read, not traced). `has_low_jitter` and `find_regular_interval` count extra rows, and jitter within the tolerance, as irregular, so `find_row_in_phase` does not search.

**Fix.** None was tried. Two earlier searches without these conditions dropped rows of complete exports (`bug-short-gap-shifts-import-grid.md`).

**Test.** The expected failure `a_fine_log_with_extra_rows_keeps_its_phase_after_a_missing_row`.
