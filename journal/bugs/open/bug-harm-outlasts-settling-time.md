# Harm that outlasts the settling time passes as a saving (open)

**Known issue (harm to a plant).** A cost that advice builds up over days, such as fouling, also raises the baseline blocks' cost, so the supervisor misses it and `savings` can report a saving for a true loss.

**Symptom.** On an independent simulator, fouling with a time constant of two days lost 9.6% in 70 days, and was reported as a saving of 2.0%.

**Cause.** Both estimators compare blocks of ten hours. A baseline block removes a fifth of such a cost, and the rest looks like a higher price.

**Attempt.** The saving then fades within each block, so `savings` now gives no figure if that fading exceeds three standard errors and 4% of the saving. Before, only a growing saving counted.
The signal is weak. Of 30 simulated trials with a saving of 6%:

| Fouling, as a share of the cost | 0 | 18% | 36% | 54% |
|---|---|---|---|---|
| Trials without a figure | 0 | 1 | 19 | 27 |

At 18%, the fading is about two standard errors after 70 days, so no threshold on it separates those trials from harmless ones. The supervisor is unchanged.

**Next.** Only a long baseline block shows the recovery. Run one of several days when the own controller's level has risen by more than the measured saving since advice began. A price would stay, and fouling would fade.

**Expected failures.** `fouling_stays_within_the_budgets` and `fouling_that_outweighs_the_saving_gets_no_figure`.
