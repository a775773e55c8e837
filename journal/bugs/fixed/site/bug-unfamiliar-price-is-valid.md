# After a tariff rise, a site policy stayed valid and overheated the building

Case: `unfamiliar-price-is-valid`. **Found by** a tester of the learner.

**Symptom.** The logged price was a monthly tariff of 60 ± 1. At a price 15% higher the setpoint went from 25 to 60 °C, and three of six buildings cost over 20% more than under their own controllers.

**Cause.** The limit's curve used the tariff as a proxy for the month, and extrapolated that slope. With strong feedback, every disturbance was familiar in the task's whole range.

**Fix.** A disturbance's range grows only in proportion to the day-to-day change of its extreme, which is 0 for a tariff. See [the decision](../../../decisions/site/state-support.md).

**Cost.** A file that runs by itself declines a new tariff until its log has it. The supervisor goes on, with the nearest logged price, where it recognizes the column as a price.

**Test.** `strong_feedback_extends_the_range_of_the_weather_but_not_of_a_tariff`.
