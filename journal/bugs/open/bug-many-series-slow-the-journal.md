# Live advice for many series is eight times slower (open)

**Known issue (stalls and crashes).** `advise --live` with hundreds of series answers about eight times slower than 0.3.0.

**Steps.** Send eight current rows for each of 200 series, on the real clock. That takes 20 to 25 s, against 2.5 to 3.1 s, in three alternating runs on a loaded machine.

**Cause.** `store_row` rewrites all monitors for each row, and syncs each advised row. The test that counted the saves per series was deleted with the earlier state file.

**Expected failure.** None yet; restore that test.
