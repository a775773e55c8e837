# A plant whose fuel meter is read hourly gets no policy, and can be flagged as reversed (open)

Found by the tester of the site's programs.

**Symptom.** In five fleets of three honest plants with the district-heating template, three plants were flagged as `reversed_effect`, and one
adopted the policy. With one such plant among three, it was not flagged in two fleets, and did not adopt either. A flag also prevents a trial.

**Cause.** Eleven steps of each hour get a reward without fuel, and the twelfth has all of it. The learner and the site's estimate take that for
noise, which is many times a setpoint's effect.

**State.** No fix is in the code. With the meter interpolated between its readings in the CSV files, all 15 plants adopted and none was flagged,
so import should do that. Live rows cannot be interpolated, and the supervisor [recognizes such a meter](bug-stepwise-meter-hides-loss.md) by the
log's rewards, so the log would have to record it. A real rest of the burner must also be told from a missing reading. Smoothing the learner's
rewards instead was not tried: the test for stepwise rewards also holds for any reward near 0, where smoothing would blur an action's effect.

**Expected failure.** `test_plants_with_hourly_meters_adopt_the_policy_and_are_not_flagged`. It passes with a reading in every step.
