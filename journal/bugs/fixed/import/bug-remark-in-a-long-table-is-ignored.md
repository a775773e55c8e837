# A unit in a tag's description was ignored

Case: `remark-in-a-long-table-is-ignored`. **Found by** a tester of the fixes.

**Symptom.** In a table with `tag,value,description`, values with `inflow in l/s` were read as m3/h.

**Cause.** [Remarks](bug-remaining-units-and-meters.md) were searched only in a row's labels, which are those of the first tag of each time.

**Fix.** In a long table, the descriptions of all tags that the task reads are searched.

**Test.** `test_unit_in_the_description_of_a_tag_is_questioned`.
