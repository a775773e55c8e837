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

## A repaired sensor ruined the shared policy

Case `replaced-sensor-ruins-shared-policy`. **Found by** the tester of this fix.

**How it showed.** The only holder logged 0 ± 0.01 in one night and 45 ± 2 in the next. The shared `policy.onnx` then cost up to 7.6 instead of 4.05 at plants without the sensor.
Before the fix above, those rounds were refused.

**Cause.** The shared file has no absence flag and reads an absent input as the pooled mean, which now lay 4,500 scales from the network's training data. The holder's own
policy extrapolated as far. The conversion was exact, but later fits did not recover from its weights. The fleet check does not score the shared file.

**Fix.** No conversion can keep the shared file's function both at a reading of 45 and at an absent input that now means 45. So both networks drop an optional input whose new
typical values lie over 32 scales away and shift the first layer by over 2, and learn it again. Plants without the sensor keep their function, and a holder
gets the action for the earlier mean reading. The second condition keeps an input whose wider normalization returns with an absent holder.

**Test.** `policies_stay_accurate_after_the_repair_of_a_stuck_optional_sensor`.

**Failed attempts.** Mean error of an action with range 1, two rounds after the change, on two or three tuning seeds. It was 0.10 to 0.24 at plants without the sensor, and is now 0.01 to 0.02.

- A limit of 128 scales left up to 0.17 for a first deviation of 0.4.
- Dropping the input only if every holder is far left 0.11 when a working sensor joins a stuck one.
- The first layer's shift alone also dropped inputs with large trained weights, and gave a holder 0.5.

**Limits.** A jump of 23 scales (0 ± 2 to 45 ± 2) is still extrapolated: the error was up to 0.06 without the sensor, and up to 0.34 at the holder. A required observation is never dropped.

## A plant that joined with distant readings got every round refused

Case `far-optional-sensor-refuses-every-round`. **Found by** a tester of the site agent, as a regression of the repair above.

**How it showed.** One plant's best action depended on a sensor that read 0 to 1, and a plant joined whose sensor read 50 to 51. A reference command then refused 50 of 50 rounds.
The fleet check refused five rounds and then published the loss: the shared policy's cost rose from 0.034 to 0.040.

**Cause.** The pooled statistics moved by over 32 scales, so each candidate dropped an input that the first plant still used. That loss does not shrink with the step.

**Fix.** After a refusal, and in a run of one round, an input stays if any site's readings remain in the trained range. After two refusals by a reference command, every input stays.
The fleet check does not score the shared file, so under it an input whose trained range no site reads is always dropped.

**Tests.** `retry_keeps_an_optional_sensor_when_a_plant_joins_with_distant_readings` and `retry_only_under_the_fleet_check_resets_an_optional_sensor_whose_trained_range_no_plant_reads`.

**Cost.** One refused round. A kept input is extrapolated at the new plant and at the pooled mean until it is trained there. So if a working sensor joins a stuck one
in such a round, the error is that of the second failed attempt above, 0.11.

**Limits.** If no plant reads the trained range any more, a kept input does not keep the policy there: two rounds later, -18% of its effect remained.
A reference command that still scores only that range can refuse those rounds, and should then be updated.

## A night of one round kept a stuck sensor's input

Case `one-round-night-keeps-stuck-sensor-input`. **Found by** the tester of the last fix, as its regression.

**How it showed.** One plant's optional sensor was stuck at 0, and a plant joined whose sensor read 42 to 48. After two nights with `--rounds 1`, the released shared policy cost
0.12 to 0.29 at the new plant's readings on four of four seeds. The optimum is 0.020, and was reached before that fix, or with two rounds in the first night.
A further night of 10 rounds repaired only one of the four. Site policies were not scored.

**Cause.** A run of one round kept an input whose trained range any site read, and the stuck site did. Once that round has published the new
normalization, no later round resets the input.

**Fix.** An input is kept only if the policy depends on it: replacing it by its mean must change an action by a tenth of its typical variation at the evaluation states.
The reset of any other input changes no action, so no gate refuses it. A relative network reads each site's own standardized values, and needs no reset at all.

**Also found.** Two tests passed only because the joining plant was flagged as `inconsistent_upload` in its first round. Its critic was asked 170 standard deviations from its log,
where a gradient is large. That diagnosis now divides by the distance. The test of the reset then saw a second round train the input again, so it runs one round, and reads the weights.

**Test.** `shared_policy_stays_accurate_when_a_working_sensor_joins_a_stuck_one_in_a_run_of_one_round`.
