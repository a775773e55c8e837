# A second process erased the first one's fallback

Case: `second-process-erases-fallback`. **Found by** a tester of the fix for [live-state-lost-on-restart](bug-live-state-lost-on-restart.md), which caused it.

**How it showed.** A second `advise --live`, for another series, got one row while the first restarted. The first then advised in all 11 steps after a violation.

**Cause.** The merge kept the second process's copy of each series unless the stored one was paused, even a copy that it had only loaded at its start.

**Fix.** A series without a row in this process is taken from the file. Otherwise the paused state wins, or else the newer one, and the fallbacks of both are kept.

**Test.** `a_second_process_keeps_the_fallback_that_the_first_has_stored`.

**Cost.** None. Where two processes advise the same series, their partly spent budgets are not added.
