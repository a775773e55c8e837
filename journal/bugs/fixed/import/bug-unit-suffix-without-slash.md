# The suffix `_mjh` was ignored

Case: `unit-suffix-without-slash`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** MJ/h was read as kW.

**Cause.** Only `m3h` was known without its slash.

**Fix.** A word that spells any known unit of the column's quantity without its slash is questioned, since `lh` or `th` may mean something else.

**Test.** `unit_without_its_slash_is_questioned`.
