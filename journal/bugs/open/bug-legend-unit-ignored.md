# A unit in some legends is ignored (open)

**Known issue (wrong rows or no advice).** A legend's unit applies only as a cell of its own, in a line that starts with the column's name. Other forms are ignored without a warning, and the column needs `unit`.

**Found by** a tester. Release 0.3.0 ignored these too.

**Symptom.** Above the header, `load,Heat output [MW]`, `# load: MW` and `2,load,MW` each leave the load in MW where the task has kW.
A column `uom` with `°F` before its value column is ignored as well.

**Cause.** `read_legend` takes the first cell as the key, and needs a cell that is only a unit. `add_unit_candidates` looks only at the column after a value.

**Test.** `a_unit_in_any_form_of_legend_is_applied_or_questioned` is an expected failure.
