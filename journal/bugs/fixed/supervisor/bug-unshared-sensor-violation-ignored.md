# Advice ignored a violated constraint whose sensor is not shared

Cases: `unshared-sensor-violation-ignored`, `unshared-sensor-lines-stop-live-advice`, `unshared-sensor-line-splits-live-row`. **Found by** a tester of the site. Release 0.2.0 has it too.

**Symptom.** A plant left an optional customer sensor out of `shared_columns`, gave its constraint `[limits]` and sent the sensor in the
live feed. 20 of 20 violating rows got setpoints. `control` refused the sensor in `[control.read]`, and started without it.

**Cause.** The settings replace a withheld column by a constant, and `advise` and `control` used the same settings as import.

**Fix.** They use `RowReader::create_for_advice`, which reads the withheld columns that `running` or a constraint depends on. The
policy never sees those columns, and import still withholds them. `control` requires the sensor of a constraint with `[limits]`.

**Rejected designs.** Changing `RowReader::new` would have widened the recorded consent, which is taken from its tags. Always
requiring the sensor would have stopped `control` at plants that lack it, but give bounds for a soft sensor or a `per_site` constraint.

**A regression.** At first, each line of such a sensor with its own timestamps made a live row, and 1 of 96 steps got setpoints. Those lines are now only checked for a
violation, and after a second report, also where they stand among a step's lines. In a replay, their violation does not affect the next row.

The next step's first line still ends an incomplete row (`unshared-first-tag-delays-next-row`).

**Another regression.** A feed that repeated such a sensor's column was refused, and a decimal comma in it made lines unreadable or changed the mark of the other columns.
Import never reads the column, so it had accepted both. Now its first column counts, each of its cells may show its own mark, and an ambiguous one is no reading
(`an_unshared_sensor_may_be_repeated_and_have_another_decimal_mark`).

**Tests.** `tests/control/test_unshared_sensor.py`, `an_unshared_column_counts_only_for_running_and_constraints` and
`limits_need_an_unshared_sensor_unless_they_have_another_use`.

**Cost.** An unshared sensor can stop advice, which the alliance may infer from later uploads and from a heartbeat that names the
constraint. To ignore a faulty sensor, a plant must omit it from the feed. A `control` config with such `[limits]` and
without the sensor is now refused, as it is with a shared sensor.
