# An earlier version replaced a chosen task that had already been active

Case: `unchanged-choice-yields-to-earlier-version`. **Found by** a tester of the fixes to the ledger.

**Symptom.** After `runs start --task` with the active task had released, `releases create` of an earlier trial's version activated that trial's wider task.

**Cause.** The release of the active task recorded nothing.

**Fix.** The activation records the last run for which an administrator chose it, and that run's release counts as an activation. Counting every release was rejected, since a nightly run would then keep a trial's release from activating its task.

**Test.** `released_choice_of_the_active_task_outranks_an_earlier_version`.

**Cost.** One added field in ledger version 6.
