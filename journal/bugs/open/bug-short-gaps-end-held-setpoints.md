# Gaps of half an hour end held setpoints (open)

**Known issue (wrong rows or no advice).** A log with held setpoints and gaps of over four steps loses most transitions, with a warning, until it declares its longest gap. Two exports of
the same tags that are 30 s apart, and a legend with a reworded description, are refused.

**Symptom.** With steps of 300 s and a gap of 30 minutes two hours after each change, 4,451 transitions under 0.3.0 fall to 192.

**Cause.** The proposed gap that ends a hold is four steps; it was an hour. The checks for two sources and for a changed legend do not tell these ordinary exports from those faults.

**Expected failure.** None yet.
