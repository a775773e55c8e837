# A cancelled night kept the previous night's plant pages

**Symptom.** The report said "withdrawn" and the plant's page "adopted". After a cancelled first night, the report's links had no target.

**Cause.** `local` skipped the pages to exit sooner, and the report linked every site.

**Fix.** Every night writes the pages, a failed write removes the old page, and the report links only the pages that exist.

**Cost.** The exit after a signal waits for one import of each log, on all cores.

**Test.** `test_cancelled_night_leaves_current_pages_and_no_dead_link`.
