# A source that prints each tag's present unit relabelled the stored readings

Case: `present-unit-relabels-stored-rows`. **Found by** a tester of the fixes, also in 0.4.0.

**Symptom.** After a meter changed from l/s to m3/h, 600 earlier readings were 3.6 times too small, and their stored unit was gone.

**Cause.** Another unit beside an unchanged reading counted as a correction, which looks the same.

**Fix.** The readings keep their stored unit, and the fetch fails with both units until `source.corrects_units` decides. See the [decision](../../../decisions/site/history-sources.md#a-source-changes-a-unit). **Cost:** a real correction needs that setting.

**Test.** `unchanged_reading_gets_another_unit_only_with_corrects_units`, `header_relabels_stored_readings_only_with_corrects_units` and `test_new_meter_does_not_relabel_stored_readings`.
