# Noise pauses advice that saves little, or delays a pause (open)

**Known issue (harm to a plant).** An error of the cost reference that lasts for days can spend the loss budget. Advice that saved 2% was paused for a
fifth of four weeks at a plant with a coarse meter. If a meter becomes noisier than in the log, a loss is found later: harmful advice lost 4.2% in four
weeks instead of under 3%.

Found by the developer of [the baseline blocks](../../decisions/supervisor/baseline-blocks.md). Release 0.3.0 passed these seeds with its stored bias.

**Cause.** The reference erred by 10% for three days. Its hourly error of 44% is the meter's, so the following day of the own controller hardly moved the level.
In the other case the log's error was 5%, the blocks' levels scattered by 10%, and one of +18% excused most of a loss for four days.

| Attempt | Result |
|---|---|
| Cap the block's assumed error at 20% | The pause ends, but harmful advice loses 3.4% with a meter of 8 MWh |
| Also estimate that error from the live residuals | A change of the price counts as noise, and six tests of prices fail |
| Confirm a rise of over 10% with 12 more hours | The loss is 4.7% |

**Best repair.** Each night could measure the error of half a block's mean directly, instead of deriving it from the hourly one.

**Expected failure.** `a_meter_that_becomes_unaligned_after_the_log_hides_no_loss`. `a_coarse_meter_pauses_no_advice_that_saves` passes on its seed since the filter's
correction ends at the own controller's action, which does not touch the cause.
