# An experiment's merge delayed the scheduled run

Case: `experiment-merge-delays-scheduled-run`. **Found by** a tester who checked the record of requests under faults.

**Symptom.** The scheduled run waited for a reference check of 100 s, and missed its window.

**Cause.** The planner cancels the experiment, but the driver asked it only between two steps.

**Fix.** The next scheduled start interrupts an experiment's step, as a finish-by time does.

**Test.** `scheduled_start_interrupts_a_step_of_an_experiment_only`.

**Cost.** None.
