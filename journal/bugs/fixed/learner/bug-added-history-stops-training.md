# A log that gained other seasons stopped the training

Case: `added-history-stops-training`. **Found by** a tester of the fixes to the fleet check, as a regression that no release has.

**Symptom.** After the best of four plants added two years to a summer's log, every round kept the policy with `basis=Missing`.

**Cause.** A move of a setpoint's or a controlled column's mean by 0.5 standard deviations counted as a revision. Other seasons move those means by 0.8 to 1.3.

**Fix.** A site whose disturbances have moved by as much has no revision. See [the decision](../../../decisions/learner/releases-across-nights.md).

**Test.** `log_of_another_season_is_neither_missing_nor_corrected`.
