# Correct logs were flagged as `wrong_unit` for covering more seasons

Case: `longer-log-flagged-wrong-unit`. **Found by** a tester of the learner.

**Symptom.** Six of eight buildings began to log in November, and the other two were flagged and vetoed. So was one building with an hourly price among seven with a tariff.

**Cause.** Irradiance is 120 ± 177 over a year and 15 ± 30 in winter. By that column alone, it is a unit seven times as large.

**Fix.** An outlying disturbance is no wrong unit if other conditions explain it:

- It includes the fleet's mean within one standard deviation, is under 30 times as wide, and another disturbance differs from the fleet's too.
- It is far wider around a similar mean that is clearly not 0, which no unit gives.
- It is shifted by under eight standard deviations, and not wider.

Comparing equal dates was not built, since it needs moments by season in every upload.

**Cost.** Irradiance in a unit under 30 times too large is missed at a site whose seasons also differ from the fleet's.

**Test.** `other_conditions_explain_a_disturbance_only_where_no_unit_fits`.
