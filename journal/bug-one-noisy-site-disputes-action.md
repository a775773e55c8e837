# One site with noisy setpoints starts a dispute for the whole fleet (open)

Case: `one-noisy-site-disputes-action`. **Found by** a tester of the [guard against wide explorers](bug-quarter-errs-near-the-policy.md), which caused it.

**Symptom.** One log has white noise of 9 K on the supply setpoint. Three of five fleets then disputed an action, and scored 26, 32 and 58 instead of 44, 54 and 68.
They stay above the best operator. Four clean `district` fleets with a widely exploring quarter lost 6 to 12 points, and one of them disputed an action.

**Cause, by reading.** The site alone is a wide minority, so the shared range is finite. That lowers the dispute's limit from half to a fifth of the states.

No repair was tried. The guard stays, since the bug that it repairs released policies far below every operator.

**Expected failure.** `test_one_site_with_noisy_setpoints_disputes_no_action`.
