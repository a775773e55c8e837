# A model file with a bad sector was not replaced

Case: `unreadable-model-not-repaired`. **Found by** a tester of the core. 0.2.0 has it too.

**Symptom.** Reads of one model file failed with EIO. Downloads got the right bytes, but the file stayed until the daily scrub, and each download made the replica unready.

**Cause.** Only a wrong hash deletes a file, and the repair skipped every file that exists.

**Fix.** The repair also overwrites a served model whose verification has failed for any reason.

**Test.** The third damage in `model_that_is_served_from_memory_is_repaired_on_the_disk`.

**Cost.** None.
