# A slow counter's reset also lost its next update

**Found by** a [second reader](../../../measurements/second-reading-of-resampler-and-learner.md).

**Symptom.** A counter that is updated every three hours and restarts daily gave 1,836 transitions in 2,880 steps.

**Cause.** The first valid reading after a reset never counted as an update, since an invalid reading may have hidden the true one.

**Fix.** It counts if it is a whole number of intervals after the last update before the reset. That log gives 2,160 transitions, and an hourly counter 2,640 instead of 2,532.

**Limit.** Each reset still loses two intervals. The consumption since the last update is in no reading, and the meter may have restarted at any time in that interval, so the first count covers an unknown time.

**Tests.** `counter_that_restarts_every_day_gives_no_positive_reward`. The control is `bad_readings_that_hide_the_first_update_after_a_reset_change_no_reward`.
