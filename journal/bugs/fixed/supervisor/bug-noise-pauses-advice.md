# Noise paused advice that saved little, or delayed a pause

**Symptom.** The level's noise came from the log's hourly error, which mixes a meter's cancelling errors with the reference's lasting ones. Advice that saved 2% was paused for a fifth of four weeks under a coarse meter. Under a meter that became noisier than in the log, harmful advice lost 4.2% in four weeks.

Three patches failed. Capping the assumed error at 20% lost 3.4% under a meter of 8 MWh. Estimating it from the live residuals took prices for noise. Confirming a rise with 12 more hours lost 4.7%.

**Fix.** Each kind of noise has its own state and variance in [the smoother](../../../decisions/supervisor/loss-smoother.md), learned from the live rows, and prices are jumps.

**Tests.** `a_coarse_meter_pauses_no_advice_that_saves` and `a_meter_that_becomes_unaligned_after_the_log_hides_no_loss`.
