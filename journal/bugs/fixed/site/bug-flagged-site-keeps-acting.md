# A site flagged for a step change kept acting with `meter_verified`

Case: `flagged-site-keeps-acting`. **Found by** a tester of the learner.

**Symptom.** `summary.json` had both `flagged` and `adopted`, and the policy acted in every step. Without `meter_verified` it stopped, but its reason advised setting that key.

**Cause.** There were two sets of flags. `drift` and `step_change` removed the weight and the clearance, but were no veto, and `opposite_effect` could replace them. `meter_verified` lifts both of those.

**Fix.** Every diagnosis that removes a site's weight vetoes its policy and is named as the reason, as the manual says.

**Cost.** A plant with a verified meter and a real change of its cost stops until it excludes the earlier rows.

**Test.** `reversed_meter_is_not_adopted_and_only_a_wrong_log_vetoes`, which had expected an adoption with `step_change`.
