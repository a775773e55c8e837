# A meter that is read every 15 minutes made the loss budgets 16 times as large

Case: `stepwise-meter-hides-loss`. **Found by** a tester of the plant's side.

**Symptom.** With the district-heating template, a trial that burned 2% more fuel lost 16.3% of the cost in 28 days. A policy that saved got 1,319 steps of false alarms.

**Cause.** The template's reward is a small difference of a meter's increase and a computed term, so such a meter makes it alternate in sign. The reference's mean cost was
the mean absolute reward, and its robust fit, its bias and the alarms all judged single steps.

**Fix.** If the log's reward changes from step to step by more than its hourly level, the reference is fitted to hourly means, and the supervisor averages the residuals of the
latest hour. The same trial now loses 2.0%, and the saving policy gets no alarm. Other plants have the same reference as before.

**Test.** `a_meter_that_is_not_read_in_every_step_hides_no_loss_and_gives_no_false_alarm`.

**Cost.** At such a plant a sudden loss shows about half an hour later, and the hour after an unknown reward is unmetered, since the meter's errors cancel only over consecutive steps.

**The same mistake** in `Sample::compute_reward_scale` raised the threshold for adoption and lowered the estimated gain in percent. It uses hourly means under the same
condition (`a_meter_that_is_not_read_in_every_step_does_not_inflate_the_reward_scale`).
