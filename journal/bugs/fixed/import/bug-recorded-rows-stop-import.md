# Recorded rows made an off-grid log unusable

Case: `recorded-rows-stop-import`. **Found by** a tester of release 0.2.0.

**Symptom.** The historian stores rows at 00:02, 00:07 and so on. Once `control` had recorded most of the same steps, `check-log`
failed with "the rewards are typically 180 s apart".

**Cause.** `control` records on the Unix grid, so each step had two rows. Import already selects one chain of them, but measured the
log's rate over both sources.

**Fix.** The rate of rows and rewards is measured on the exports alone.

**Rejected.** Dropping the historian's rows in recorded steps would lose the columns that only it has, and the steps that `control`
recorded as `unavailable`.

**Test.** `an_export_off_the_grid_gives_one_row_per_step_beside_recorded_rows`.

**Cost.** One byte per row during import. Where the chain changes from one source to the other, one transition is lost.
