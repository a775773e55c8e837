# A daily price started long baseline blocks

Case: `daily-price-starts-lasting-cost-tests`. **Found by** a tester of the supervisor.

**Symptom.** Advice saved 33% and had no lasting cost, but an unlogged price changed daily. The worst of 28 plants spent 18 of 60 days in long baseline blocks, and saved 18% instead of 28%.

**Cause.** A score of 2 started them whatever they cost. The gain that a lasting cost had to exceed was a moving average, which starts at 0.
That average also includes a charged lasting cost, so a known cost below the gain kept them going: 38 of 90 days.

**Fix.** The gain is at least the smoother's effect, and a gain of over 20% needs a higher score. [The decision](../../../decisions/supervisor/lasting-cost.md) has the options.

**Cost.** Such a plant still spends 1.3 of 60 days in long blocks on average, and up to 3 among 12 tuning seeds.

**Tests.** `a_daily_price_starts_few_long_baseline_blocks` and `a_known_lasting_cost_below_the_saving_starts_few_long_baseline_blocks`.
