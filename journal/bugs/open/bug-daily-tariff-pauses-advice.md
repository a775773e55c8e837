# An unlogged day and night tariff pauses good advice (open)

**Known issue (harm to a plant).** A new tariff that alternates within a day, and is not logged, can pause good advice for over half of the time. Harmful advice then
lost 4.6% in 14 days, against 2.3% under 0.3.0.

**Steps.** Multiply the cost by 0.8 and 1.2 in turn, for 144 steps each, over eight weeks. On three seeds the loss budget is spent, and 26 to 54% of the steps get advice. 0.3.0 advised
all steps on one seed.

**Likely cause.** A baseline block's level comes from five hours at one time of day.

**Expected failure.** None yet.
