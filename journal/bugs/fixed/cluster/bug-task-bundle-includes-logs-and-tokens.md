# A task's bundle held raw logs and enrolment tokens

Case: `task-bundle-includes-logs-and-tokens`. **Found by** a tester of the guards of 0.4.0.

**Symptom.** After `init` and `sites invite` in the directory of a task with a command, a viewer downloaded the log and enrolled with a token.

**Cause.** The bundle left out only `sites/` and directories with a key file.

**Fix.** It also leaves out each site's or node's config with the logs, directories and password files that it names, and any file with a token or a private key. See [the decision](../../../decisions/cluster/private-files.md).

**Test.** `bundle_omits_what_a_site_names_and_every_token_and_key`.

**Cost.** A log that no config below the directory names cannot be told from a simulator's input, and is included.
