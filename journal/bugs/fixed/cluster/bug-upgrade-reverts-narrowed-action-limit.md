# The upgrade reverted a narrowed action limit

Case: `upgrade-reverts-narrowed-action-limit`. **Found by** a tester of the operator's tools.

**Symptom.** Under 0.3.0, every task directory and the last run had `max = 450`, but releases were held. The upgrade imported `max = 1000`, and the next release set 513.

**Cause.** The import preferred the released policy's text to the directories', unless a later schedule had changed it.

**Fix.** The directories' text wins if a run has used it since. If no run ever has, it is either outdated or newly edited, and the history is the same in both cases. It then wins only if its limits are narrower, and the other text becomes a proposal, with a warning. So does a text with another name.

**Test.** `upgrade_keeps_a_change_of_the_task_directory`.
