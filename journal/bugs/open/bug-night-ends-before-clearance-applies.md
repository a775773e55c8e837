# A night without a release ends before its clearances apply

**Known issue (wrong rows or no advice).** If a night of `local` makes no new release, plants that joined in that night can end it as uncleared, and adopt their policies only in the next night.

Case: `night-ends-before-clearance-applies`. **Found by** a tester of the learner, in 4 of 4 nights of one fleet.

**Cause.** `local` waits until each site has checked the current release since the night began. Without a new release that holds before the run ends, so `local` stops the agents while they derive their policies under the new clearance.

**Fix, not built.** A policy's record must name the judgement under which it was derived, and `local` must wait for the cluster's last one.

**No expected failure.** It is a race between the agents and `local`, and no test makes it fail every time.
