# A feed at 90% of the step lost its rewards

Case: `feed-phase-loses-rewards`. **Found by** a tester of the plant's tools.

**Symptom.** With rows at 270 s of each 300 s and 1 s of jitter, 4,635 of 8,064 rows were paused for unknown rewards.

**Cause.** The step index had a fixed edge there, so jitter skipped and repeated indexes.

**Fix.** Within a twelfth of a step from the edge, `StepCounter` continues from the previous step. Moving the edge would only have moved the bug.

**Test.** `jitter_at_any_phase_skips_and_repeats_no_step_index`.

**Cost.** A restart at such a phase may still skip or repeat one index.
