# One site's returned task blocked a replica

**Found by** a tester of the restore fixes.

**Symptom.** During a restore, a valid task of 1.9 MB took 12 to 15 s of an async worker and 650 MB. Two of them delayed `/v1/ping` by 14 s.

**Cause.** `restore_task` compiled every expression on the async runtime, before it compared the hash, with no limit on size or concurrency.

**Fix.** It parses one task at a time on a blocking thread, up to the size that a run allows, and compiles only a task whose hash is lost. The
hashed bytes are bounded too, since `requires` could make them quadratic in the text's size.

**Test.** `test_false_returned_task_is_bounded_and_does_not_replace_a_better_release`.

**Cost.** Returned tasks wait for each other.
