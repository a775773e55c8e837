# One log per call ended the watch for added and removed inputs

**Found by** a tester of [the fix that caused it](bug-check-input-change-unnoticed.md). It was never released.

**How it showed.** After an input was added or removed, a candidate that scored 140 was released, although its parent scored 150.

**Cause.** The command's new logs used up the ten changes that a run permits for such inputs.

**Fix.** Files that appear during a call have their own counter.

**Test.** `one_log_per_call_does_not_hide_an_added_or_removed_input`.

**Cost.** None. Such a command still repeats up to ten calls in a run.
