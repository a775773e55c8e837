# Noise hides a cost that builds up over days (open)

**Known issue (harm to a plant).** Where an unlogged load moves the cost by 5%, the supervisor can take months to find a cost that advice builds up over days, such as fouling.
Until then, and without `policy.supervisor.json`, `savings` can report a saving for a true loss.

**Symptom.** Advice saves 6% at once and fouls the plant by 18%. With such a load, eight plants lost 7.2% in 70 days instead of 10%, and two of them got a figure. With a load of 2%, two of 18 lost over 5%.

**Cause.** The usual baseline blocks give the lasting cost a standard error of about 9% of the cost after 70 days, so some plants never reach a suspicion.

**Failed attempts.** [The decision](../../decisions/supervisor/lasting-cost.md) has a lower threshold, a charge at the first suspicion, and two estimators that need no supervisor's state.

**Expected failures.** `fouling_stays_within_the_fortnight_bound_under_an_unlogged_load` and `fouling_that_outweighs_the_saving_gets_no_figure`.
