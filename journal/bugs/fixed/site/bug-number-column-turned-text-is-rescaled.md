# A numeric column that became text multiplied its expired rows by 1,000

Case: `number-column-turned-text-is-rescaled`. **Found by** a tester of the fixes, as a regression.

**Symptom.** With `decimal_mark = ","`, the stored `-90.601` was read as -90,601. In the other direction, the text `-1.000` became -1.

**Cause.** Import applies the present types to all files, and a refresh cannot replace expired rows.

**Fix.** Before the fetch records the new types, it rewrites that column's stored numbers to forms that both types read alike: `-90601e-3` and `-1000`. See the [decision](../../../decisions/site/history-sources.md#one-set-of-rules-for-every-syntax).

**Test.** `test_expired_number_keeps_its_value_under_another_type` and `only_points_whose_meaning_depends_on_the_type_are_removed`.

**Cost.** One pass over the stored files after such a change, whose expired cells are then harder to read.
