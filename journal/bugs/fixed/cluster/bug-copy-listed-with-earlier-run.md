# `versions list` gave an experiment's first version an earlier run

**Found by** a tester of the manual. The copy that began run 3 had `RUN 1`.

**Cause.** A copy's manifest keeps the run of its source, so that the driver checks its score again.

**Fix.** The table calls it "copy of N", and names no run. The manifest, and so the JSON, is unchanged.

**Test.** `copy_names_its_source_instead_of_the_run_of_that_source`.
