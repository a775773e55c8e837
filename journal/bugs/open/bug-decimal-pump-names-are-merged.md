# The actions of the pumps `1.1` and `1.2` are merged

**Known issue (wrong rows or no advice).** If a log's rows alternate between units with names such as `1.1` and `1.2`, and only an action differs between them, import merges them without an error.

Case: `decimal-pump-names-are-merged`. **Found by** a tester of the fixes. 0.4.0 has it too.

**Cause.** A column of fractions does not name the sources of an action, since a pump's two speeds can give the same rows.

**Why it is open.** A build that refused these logs [also refused that pump's](../fixed/import/bug-unused-fraction-column-refuses-the-log.md).

**Test.** `test_actions_of_two_pumps_with_decimal_names_are_not_merged` is expected to fail.
