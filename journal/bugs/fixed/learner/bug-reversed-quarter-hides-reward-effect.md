# Reversed meters at a quarter of unlike plants ended every plant's saving

**Found by** a developer, with `benchmarks.faulty_quarters`.

**Symptom.** In three of five `field` fleets with three reversed meters among 12, the site policies saved 0.3 to 0.5% instead of about 5%. The logs were too short for a flag.

**Cause.** A site runs an action at its limit only if the fleet's effect on the reward is clear. That was the z-score of the summed votes, in which three significant votes cancelled nine weaker ones.

**Fix.** The effect is also clear if it is so without the votes that significantly oppose the majority, up to a quarter of the sites. That applies only where a quarter of the sites is a minority of the voters.
Without that condition, the wrong sign won in two fleets of buildings, of which only five or six had enough setpoint changes to vote. Trimming both ends left one `field` fleet unclear. Both were computed from the votes, and not run.

**Result.** Those three fleets save 3.9, 4.8 and 5.6%. The other two, and a clean one, are unchanged.

**Cost.** Noise gives a slightly higher z-score. Fleets in which [few sites vote](../../open/bug-shared-policy-on-unlike-plants.md#few-setpoint-changes) gain nothing.

**Test.** `reversed_quarter_neither_hides_nor_decides_an_effect_on_the_reward`.
