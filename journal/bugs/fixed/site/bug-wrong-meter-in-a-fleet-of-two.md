# A wrong meter is not found in a fleet of two

**Fixed** by the [clearance](../../../decisions/site/clearance.md): the faulty site still cannot be named, but neither site adopts without `meter_verified`.
`test_fleet_of_two_adopts_only_with_a_verified_meter` shows it. The [gain error](../learner/bug-constant-gain-error-is-not-flagged.md) remains. The rest of this entry describes release 0.3.0.

Covers J5. Found by reading the journal of release 0.2.0.

**Symptom.** With fewer than three sites, a reversed meter is not flagged. A constant gain error is not flagged in any fleet.

**Cause.** The uploads do not determine the answer. Two sites with opposite gradients are symmetric, so a rule that names one names the honest one
in the mirrored fleet. A meter that reads 20% too much gives exactly the log of a price that is 20% higher. Finding either needs a physical
balance, which a task does not declare.

**Fix.** None was attempted.

**Expected failures.** `a_reversed_meter_is_flagged_in_a_fleet_of_two` and `a_meter_with_a_constant_gain_error_is_flagged`. A fix must give the second one
that balance: a rule that flags its log as it is would also flag an honest plant with a higher price.
