# A policy file's rows count as the plant's own operation (E32)

Found by [a reader of the documents](../cluster/bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** A file may lower the test plant's supply by 2 K. Once half of the log has that offset, the next file lowers it by 4 K.

**Cause.** Only `advise` and `control` record advised periods, so a file that runs by itself widens the range that bounds its successor.

**Fix.** Before each fit, the agent runs the installed file on the rows that are newer than that file's log. A window of 24 rows whose actions are nearer to the
file's than to its baseline is recorded in `policy.standalone.json`. Such rows shape neither the baseline nor the trust region. The constraint critic still uses
them, since its demand does not depend on the action.

**Test.** `rows_under_a_policy_file_do_not_widen_the_next_files_trust_region`, now in `crates/supervisor`, runs four nights in closed loop. The file's supply was
77.9, 76.0, 74.1 and 72.0, and is now 77.9 to 78.0.

**Limit.** A derivation that is not given the file cannot know it: a log with a file's offset and a log whose operator chose that offset have the same rows.
