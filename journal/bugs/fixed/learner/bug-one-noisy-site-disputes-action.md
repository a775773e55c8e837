# One site with noisy setpoints starts a dispute for the whole fleet

Case: `one-noisy-site-disputes-action`. **Found by** a tester of the [guard against wide explorers](../../open/bug-quarter-errs-near-the-policy.md), which caused it.

**Symptom.** One log has white noise of 9 K on the supply setpoint. Three of five fleets then disputed an action, and scored 26, 32 and 58 instead of 44, 54 and 68.

**Cause.** The site alone is a wide minority, so the shared range is finite. That lowered the dispute's limit from half to a fifth of the states, although the skilled
operators led the policy. At the counted states, the noisy site had 20 and 38% of the weight in two fleets. The faulty sites of seed 41006, which needs the lower limit, had 87%.

**Fix.** The lower limit counts only states at which wide sites that ask for the step have most of the weight. The table has the highest rate in any round of runs without
the lower limit, which is 20%.

| A state counts if | Three noisy fleets | Seed 41006 |
|---|---|---|
| The shared range is finite (before) | 23 to 37% | 34% |
| The action is beyond that range | 1 to 4% | 12% |
| It is within half a deviation of the range's end | 3 to 20% | 24% |
| Wide sites have half of the weight | 5 to 13% | 33% |
| Those that ask for the step have half (**chosen**) | 4 to 12% | 32% |

Seed 41006 keeps its score of 49. Of six noisy fleets on seeds from 61010, chosen beforehand, two rose from 37 to 50 and 58, and four were unchanged. So were eight faulty fleets.

**Not repaired.** An honest quarter that explores widely and leads the policy is still limited. Four clean `district` fleets lose 6 to 12 points. The one with a dispute
has it without the lower limit too, since 52% of its states are unconfirmed.

**Tests.** `test_one_site_with_noisy_setpoints_disputes_no_action` and `a_wide_site_leads_only_a_step_that_it_requests_with_most_of_the_weight`.
