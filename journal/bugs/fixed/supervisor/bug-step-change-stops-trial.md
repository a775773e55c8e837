# A task with another step stopped advice at a site with a trial

Case: `step-change-stops-trial`. **Found by** a tester of the site's programs. `advise --live` asked to restore `trial.block_hours`, which the site had never set.

**Cause.** The default block is 120 steps, so the schedule changed with the task.

**Fix.** A default block length follows the step. The earlier record is archived, and its months stay measured.

**Test.** `a_trial_with_default_blocks_continues_under_another_step`.
