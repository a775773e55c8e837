# A corrected unit needs a setting

**Known issue (wrong rows or no advice).** If a `[source]` corrects the unit of stored readings, they keep the wrong one and the fetch fails until `source.corrects_units = true` is set.

Case: `corrected-unit-is-ignored`. **Found by** a tester of the fixes. 0.4.0 applied the correction.

**Cause.** A source that prints each tag's present unit gives the same response after a meter has changed.

**Two histories with the same responses.** A table of tags says `l/s`, and from noon `m3/h`. In the first, the meter always counted m3/h, and an engineer has corrected the table. In the second,
a meter in l/s was replaced at noon, while the flow fell to 1/3.6. Every response is the same, but the stored readings are m3/h in one and l/s in the other.

**Why it is open.** A fix that always took the new unit silently and irreversibly relabelled the readings of such a source, which is worse than an error. See the [decision](../../decisions/site/history-sources.md#a-source-changes-a-unit).

**Test.** `test_corrected_unit_replaces_the_stored_one` is expected to fail without the setting, and passes with it.
