# A meter's constant gain error is not flagged (open)

**Known issue (a worse policy).** A meter that always reads too much or too little by one factor is not found in any fleet.

**Cause.** A meter that reads 20% too much gives exactly the log of a price that is 20% higher. Telling them apart needs a physical balance, which a task does not
declare. The sign of each effect is still right.

**Expected failure.** `a_meter_with_a_constant_gain_error_is_flagged`. A fix must give it that balance: a rule that flags its log as it is would also flag an honest plant
with a higher price.
