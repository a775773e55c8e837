# `TT-11-1` was imported as `TT-1-11`

Case: `tags-differ-in-separator-position`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** A file that lacked the tag gave another sensor's readings.

**Cause.** A loose match ignored every separator. Only a long layout compared the numbers, and only where the periods overlapped.

**Fix.** No name matches a tag unless both have the same numbers.

**Test.** `tags_whose_numbers_differ_are_never_merged`.

**Cost.** `TT111` no longer matches `TT-1-11`. If it is the same sensor, the config must list both.
