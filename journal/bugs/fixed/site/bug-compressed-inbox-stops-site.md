# Compressing an inbox's file into the log stopped the site

Case: `compressed-inbox-stops-site`. **Found by** a tester of the fixes, as a regression against 0.4.0.

**Symptom.** After a job had gzipped `inbox/new.csv` into `logs/`, the site refused its log, which had lost no row.

**Cause.** The check for an unmounted directory compared the log's bytes.

**Fix.** It compares rows, which it counts without a task, through archives and from Parquet's metadata. Each import reads and decompresses its text files once more for that; zlib needs about 0.3 s for a million rows, whose `check-log` takes 2.5 s. The first import after the upgrade has no count to compare.

**Test.** `compressed_file_counts_with_its_rows`, and `row_count_depends_on_neither_compression_nor_line_ends`.
