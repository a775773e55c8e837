# A reference command's read-only files stayed on the node

Case: `reference-command-copies-accumulate`. **Found by** a tester of the guards of 0.4.0.

**Symptom.** Each call that left a read-only directory kept its files in `data/checks`, also after a restart.

**Cause.** `remove_dir_all` cannot empty a read-only directory, and its error was ignored.

**Fix.** The node makes each directory writable before it removes the tree.

**Test.** `read_only_directory_of_a_call_is_removed`.

**Cost.** None.
