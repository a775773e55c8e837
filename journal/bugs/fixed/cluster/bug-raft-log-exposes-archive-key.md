# A replica's Raft log gave the archive's key to every local user

Case: `raft-log-exposes-archive-key`. **Found by** a tester of the guards of 0.4.0.

**Symptom.** Under umask 022, `log.redb` had mode 644. Another user read the webhook's URL and the archive's key from it.

**Cause.** The file was created without a mode, in a directory that everyone could enter.

**Fix.** A node creates and opens both databases with mode 600, and gives its data directory mode 700 when it starts.

**Test.** `test_data_directory_is_private_also_if_an_earlier_release_wrote_it`.

**Cost.** A tool that reads a data directory must run as the node's user.
