# A unit in some legends was ignored

**Found by** a tester. Release 0.3.0 ignored these too.

**Symptom.** Above the header, `load,Heat output [MW]`, `# load: MW` and `2,load,MW` each left the load in MW where the task has kW. So did a column `uom` before its value.

**Cause.** The legend's key had to be the first cell, and its unit a cell of its own. Only the column after a value was searched.

**Fix.** [Every line outside the table is searched](../../../decisions/import/sources-and-units.md) for names and units, and so are the text columns on both sides of a value.

**Tests.** `a_unit_in_any_form_of_legend_is_applied_or_questioned` and `a_column_of_units_on_either_side_is_applied_or_questioned`.
`metadata_above_the_header_is_no_row_of_units` required that `Tag,setpoint` above `Unit,°F` be ignored. Those two cases now name a tag that the task lacks.
