# A held policy acted after `meter_verified` was retracted

Case: `held-policy-ignores-retracted-meter-verified`. **Found by** a tester of the clients and connectors, in 0.4.0.

**Symptom.** `control` applied it in 200 of 200 steps, while `policy show` said that it was ignored.

**Cause.** The lease check took the statement from the policy file, and the status from the config.

**Fix.** The lease has the agent's value. A file's statement counts only while that agrees, and the status uses the same rule.

**Test.** `held_policy_stops_when_the_plant_retracts_its_meters_verification`.
