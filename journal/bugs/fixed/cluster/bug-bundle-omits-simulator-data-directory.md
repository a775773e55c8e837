# After `init`, a bundle omitted the simulator's directory `data`

Case: `bundle-omits-simulator-data-directory`. **Found by** a tester of the fix for private files in bundles; 0.4.0 did not have it.

**Symptom.** The proposal succeeded, and the run failed with "data/weather.txt: No such file or directory".

**Cause.** `init` writes `data_directory = "data"`, and a bundle omitted every `data_directory`, whatever it held.

**Fix.** The directory is omitted only if it has a site's or a node's state, or fetched or recorded rows. Otherwise only the site's few records in it are.

**Test.** `bundle_keeps_a_simulators_config_and_a_data_directory_that_no_site_uses`.

**Cost.** None. A directory that an agent shares with a simulator is still omitted as a whole.
