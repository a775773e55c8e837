# A night without a release ended before its clearances applied

Case: `night-ends-before-clearance-applies`. **Found by** a tester of the learner, in 4 of 4 nights of one fleet.

**Symptom.** If a night of `local` made no new release, plants that had joined in that night ended it as uncleared.

**Cause.** `local` waited until each site had checked the current release since the night began. Without a new release that holds before the run ends, so it stopped the agents while they derived their policies under the new clearance.

**Fix.** A derivation that begins during a run, or before the agent's first contact, has `is_provisional` in `release.json`. The agent repeats it once no run is active, and `local` waits for that.

**Cost.** An agent that starts without contact derives its policy once more when it connects.

**Test.** `provisional_derivation_is_repeated_when_the_run_has_ended`. The wait in `local` was a race, and only the case's script covers it.
