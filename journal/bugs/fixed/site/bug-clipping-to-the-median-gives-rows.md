# A column that was clipped to its median gave a chosen row

Case: `clipping-to-the-median-gives-rows`. **Found by** a tester of the fixes. The [secret rank](bug-clipping-bound-copies-a-row.md) caused it.

**Symptom.** A cover that grows exponentially on both sides made the selected row the median. The means of 48 columns gave 48 setpoints exactly.

**Cause.** The search for a stable range ended at the median, and a constant column gets no noise.

**Fix.** A range must span a whole step of ranks. A column without one becomes 0, or the nearest value in its declared range.

**Test.** `column_without_a_stable_range_does_not_become_its_median`.
