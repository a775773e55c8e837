# A site's link removed a simulator's input from the bundle

Case: `site-link-removes-simulator-input`. **Found by** a tester of the fixes.

**Symptom.** With `sites/north/link -> ../..`, the bundle silently lacked `weather.csv`. With a link to `check.sh`, it lacked the script.

**Cause.** The target of every link below `sites/` counted as a log, and a link to the task's directory made every file with a log's extension one.

**Fix.** A link inside a log directory hides no file that the reference command names, unless the link or its target has the name of a log or a config. It hides a directory only if that does not contain the task's. An entry of `sites/` itself, like a path in `logs`, still hides whatever it names.

**Test.** `bundle_keeps_the_target_of_a_sites_link_unless_it_can_be_a_log`.

**Cost.** A log in the task's directory that a site reaches only through such a link back is bundled again, as in release 0.4.0.
