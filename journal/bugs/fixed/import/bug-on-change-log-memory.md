# A long log of values stored on change aborted the import

Case: `on-change-log-memory-abort`. **Found by** a tester of release 0.2.0.

**Symptom.** 20 tags with their own timestamps and 3 million lines took 414 MB instead of the documented 132 MB and the program's own. Under a limit of 200 or 400 MB on
the address space the process aborted instead of refusing. So did 1,460 daily rows that are held for steps of 1 s, under 1 GB.

**Cause.** Each line got a full-width row and a hash entry of 25 bytes. Only the table that is read used `try_reserve`.

**Fix.** With held values, the rows are read into linked cells, which become dense rows if those are smaller. The hash table holds only row indexes. Every structure that
grows with the lines is reserved fallibly, and the held rows are counted before they are allocated. A trial allocation then shows that the batches and the
later stages fit too.

| The case | Resident |
|---|---|
| Before | 414 MB |
| Sparse cells, and hash entries without padding | 233 MB |
| Sparse cells, and only row indexes in the hash table | 162 MB |

None of 23 limits from 110 to 264 MB aborted a log of 800,000 lines. `check-log --json` is unchanged on 250 random logs with both layouts, duplicates and the autumn hour.

**Tests.** `tests/test_log_memory.py`.

**Cost.** A cell is found by a search of its row. With 100 tags, a debug build of the fix took 1.5 to 2.3 times as long as a release build without it, which bounds the slowdown.
The trial allocation refuses some logs that would just fit. A dense table does not become sparse again, so a log whose first million values fill their rows needs as much memory as before.
Without a limit on the address space, the kernel can still end a process that exceeds the physical memory, as with any layout.
