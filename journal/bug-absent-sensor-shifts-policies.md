# While the only plant with an optional sensor was offline, every round was refused

Case `absent-sensor-site-refuses-every-round`. **Found by** a tester of the core. 0.2.0 has the cause, but its check passed the result.

**How it showed.** One of five plants logged a return temperature of 45 ± 2 and was stopped. All 16 rounds of the next two nights were refused.

**Cause.** A plant without the sensor feeds the network the normalized 0. `update_statistics` converted that input as if it were a reading, so the fall of the pooled mean
to 0 shifted every other plant's input by 22 scales. That follows the policy's step, so halving the step did not help.
The first policy had the same mistake: a cloned policy that had been trained with a raw 0 was evaluated at the fleet's mean.

**Fix.** The absence flag's weight cancels the conversion's shift. A column that no site of the run has keeps its normalization and coverage. A cloned policy ignores the
columns that its site lacks. The case now publishes 16 of 16 rounds on two seeds.

**Tests.** `plants_keep_their_policies_when_the_holders_of_an_optional_sensor_change` and `first_policy_imitates_the_plants_that_lack_an_optional_sensor`.

**Cost.** None measured. With `compare --form field --sites 8 --scale 0.25 --rounds 12` on seeds 11 to 16, the shared policy's mean return went from -2.795 to -2.784
(two seeds fell, by at most 0.016), and the plants' mean saving from 1.08% to 1.14%.
