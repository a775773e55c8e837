# A learned policy can lose over 5% in a fortnight (open)

**Known issue (harm to a plant).** In the year benchmark with `--no-constraints`, 3 of 48 plants lost 5 to 9% of a mean fortnight's cost under the learned policy. All of them saved over the year.

**Found by** [the benchmark](../../measurements/year-without-constraints.md), whose target is 5%. With constraints, two of 48 plants of seed 202 had lost 5.2 and 8.0%.

**Cause.** Plant 3 of `independent` seed 1 was traced. In cold weather its own controller has no margin, so an offset of 0.7 K leaves demand unmet at the daily peaks. Each peak costs up to 6 hours of the mean cost,
mostly after the fallback has begun, since the cooler water is already in the pipes. A rise of three hours is too long for a spike, so the smoother attributes a part of it to the reference's error.

**Failed attempt.** In samples with a sudden loss under advice, that part was charged too, unless the own controller had such losses half as often. The traced plant lost 6.6% instead of 8.2%, and its fleet saved as much as before.
The expected failure's four seeds lost 3.1, 4.3, 6.4 and 2.1% instead of 7.8, 5.0, 6.4 and 2.1%, and under more noise one lost 16% instead of 14%. It met the target in neither, and was not kept.

**Expected failure.** `delayed_shortfalls_at_the_daily_peaks_lose_under_5_percent`.
