# A stop that ended before the next step spent no allowance

**Symptom.** Only a step's first row could charge a stop. `control` caused 100 stops in 100 steps of 30 minutes, and `advise --live` 140 in a week, against an allowance of 10.

**Fix.** Any row or poll charges a stop, once for each advised step.

**Tests.** `a_stop_is_charged_once_from_any_row_of_its_step` and `test_stops_within_a_step_stay_within_their_allowance`.
