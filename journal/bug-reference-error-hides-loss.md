# An error of the cost reference hides a loss (open)

Found by the developer of [the supervisor](supervisor.md), in the year benchmark.

**Symptom.** A plant's worst 14 days cost 11% more under the learned policy, and 16.5% under a hostile one. The target is 3%. Hostile policies also
added up to 4.7 points of violations. On the test plant, advice that costs 10% more loses 2.5% in 14 days, and 3.7% if an unlogged price falls by 2% a
day.

**Cause.** The budgets bound the measured loss. The reference's bias is measured only in the own controller's blocks, so its change hides a loss for
days. The violations were not traced again.

**State.** No fix has been attempted since those in that journal.

**Expected failure.** `a_loss_stays_within_the_budget_while_an_unlogged_price_falls`.

**A traced case.** With a meter of 4 MWh resolution, a pause fell into mild weather in which the reference erred by 20%. The bias learned that error. Without a trial
the own controller never acted again, so a harmful policy lost 16% in 28 days under one reference. Measuring the bias again at intervals has not been tried.

**A plant that has become cheaper than its log** has the same cause: without a trial, its lower cost counts as the policy's gain. With the template, 5% less fuel hid a loss of 26% of the
avoidable cost. The expected failure is `a_loss_is_detected_after_the_plant_has_become_cheaper_than_its_log`.
