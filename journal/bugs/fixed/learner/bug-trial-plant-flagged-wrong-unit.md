# A plant whose trial succeeded was flagged as `wrong_unit`

Case: `trial-plant-flagged-wrong-unit`. **Found by** a tester of the plant's side. Release 0.2.0 flags the plant too.

**Symptom.** One of six equal plants saved 30% with a colder supply, which raised its flow from 0.6 to 0.97. Once those rows were most of its log, the merge flagged it, and its policy was vetoed.

**Cause.** The flow's mean and spread both grow, as with a larger unit. That column alone cannot tell the two apart.

**Fix.** The actions can: a wrong unit leaves them as they are, or enlarges them too. A site is not flagged if an action is smaller than the fleet's by four standard
deviations, and all its outliers are controlled observations whose means grew less than fourfold.

**Cost.** A sensor in Fahrenheit is missed if it is the only wrong column of a plant that is also run that far below the fleet.
Six `wrong-unit` and `mixed-faults` fleets flag as many sites after two rounds as before.

**Limits.** A trial that raises an action, or that moves an observation by eight standard deviations and its action by under four, can still be flagged. Neither was seen.
The test plants have one season, so their spread is narrow.

**Test.** `a_higher_flow_is_a_wrong_unit_only_if_low_setpoints_cannot_explain_it`.

## The fix missed some sensors in Fahrenheit

Case `fahrenheit-plant-not-flagged`. **Found by** the tester of this fix, who measured no harm. Any action excused the column: an unrelated one that was low, or one that only varied widely.

**Failed attempt.** A developer required a lower mean of the action, and a partial R-squared that shows its effect on the column. That flagged the honest
trial plant again. No numbers were kept.

**Fix.** The action's mean must have moved by half its standard deviation, and the fleet must not have found that only other actions move the column. A task that declares every
role measures no partial R-squared, which probably explains the failed attempt. There, any lowered action still counts.

**Test.** `a_wide_or_unrelated_action_does_not_explain_a_temperature_in_fahrenheit`.
