# Real advice forgot a stuck meter that shadow mode had found

Case: `slow-meter-loses-shadow-fault`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** 15 rows got setpoints although the cost meter was still stuck with noise.

**Cause.** The merge chose one whole state. That of a slow meter had a run of equal readings, and so won over the newer noise.

**Fix.** The run and the noise are merged separately.

**Test.** `merge_keeps_a_run_of_one_state_and_the_noise_of_the_other`.
