# A small Parquet file could expand to gigabytes of text

**Found by** a tester of the guards. `check-log` did not finish in 25 s on a file of 275 kB whose 20,000 rows repeat one text of 500 kB.

**Cause.** The limit on a file's expansion covered archives and workbooks, but not Parquet's dictionaries.

**Fix.** The file is refused once one column of a batch of 2,048 rows takes over 64 MiB and over 200 times the file's size.

**Test.** `huge_text_that_a_dictionary_repeats_in_every_row_is_refused`.

**Limit.** That first batch is still decoded, which takes 1 GB in this case.
