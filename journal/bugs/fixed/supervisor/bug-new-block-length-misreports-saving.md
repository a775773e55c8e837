# After a change of `block_hours`, `savings` reported half of the saving

**Found by** the tester of the site agent. Release 0.2.0 reported only the new trial, correctly.

**Symptom.** After 60 days with blocks of 10 hours and 60 with 20, `savings` reported 29,466 (14,590 to 47,737). The true saving was 60,110.

**Cause.** The dither does not depend on `block_hours`. `reconstruct_blocks` therefore found the first trial in the log, and assigned its blocks by the new schedule.
Most of those baseline blocks had been the policy's.

**Failed attempts.**

- A test for the dither in the reserved blocks found the change in 399 of 400 simulated trials of 60 days, but missed it on the tester's plant, whose setpoints are noisier.
- Starting the trial after the last reserved block with recorded advice lost everything before a pause of six days (trial-pause-erases-reconstructed-saving, found by the fix's tester).
- Only reassigning such blocks left one month at 8,233 instead of 17,974.

**Fix.** A reconstructed baseline block in which the supervisor's state has advice on record is the policy's. If that concerns most of them, the reconstruction is discarded.
The nightly fit already used that record. The first case now gives 30,877 for the new trial (true: 29,752), and the pause 55,424 (true: 54,381).

**Cost.** A reconstruction fails with the usual error if the supervisor's state is damaged. Without that state, the change stays undetected, as docs/savings.md says.

**Test.** `pause_or_another_block_length_gives_no_advised_baseline_block`.

**Limit.** If the trial's file is lost too and most reconstructed blocks had the other length, `savings` says that the log shows no trial. Pass only the logs since the change.
