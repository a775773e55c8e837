# A policy file's rows count as the plant's own operation (E32, open)

**Known issue (harm to a plant).** The rows of a policy file that runs by itself count as the plant's own operation, which lets
the next file move further.

Found by [a reader of the documents](../fixed/cluster/bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** A file may lower the test plant's supply by 2 K. Once half of the log has that offset, the next file lowers it by 4 K.

**Cause.** Only `advise` and `control` record advised periods, so a file that runs by itself widens the range that bounds its successor. No fix has
been attempted.

**Expected failure.** `rows_under_a_policy_file_do_not_widen_the_next_files_trust_region`.
