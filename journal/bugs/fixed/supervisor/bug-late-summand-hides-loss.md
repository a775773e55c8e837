# A summed reward that followed every fifth row's sensors was never read

**Found by** a developer, from a tester's lead that a loss of 10% never spent the budget with rows every 60 s and an aligned meter every 300 s.

**Symptom.** In a long feed with a held setpoint, no live row had a reward, although import found all. Without a trial, the policy acted unmetered.

**Cause.** A row waits only for the values that the previous one had, so it was returned before its reward's line. A late summand counted only in the prorated sum, which
needs another reward in the step.

**Fix.** The next row within the step takes the late summand.

**Test.** `a_summed_reward_that_follows_the_sensors_of_every_fifth_row_is_not_lost`.

**Cost.** The row at the reward's own time has the sum of the step before. Without held values, a row without a reward still makes its step's sum unknown, as in import.
