# A number was read in the wrong unit or as the wrong number

**Found by** a tester of release 0.2.0. The tests are in `crates/import/tests/import/misreadings.rs`, unless another file is named.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `long-layout-value-unit-ignored` | Only wide columns had a header unit | The value column's unit applies to each tag | `unit_of_a_long_layouts_...` |
| `unit-row-without-known-unit-ignored` | A row of units needed a known unit | A short cell with a unit's sign or invalid bytes, before the first row, marks it too | `row_of_unreadable_units_is_refused` |
| `decimal-mark-from-other-file` | Any file with the same delimiter could turn a point into a thousands separator | Only a file with the same header can | `decimal_comma_of_another_export_...` |
| `status-text-read-as-boolean` | Every column accepted booleans | Not one with a unit, or after a number other than 0 and 1 | `status_text_...` |
| `observation-comparison-rounding` | A single-precision 0.7 was compared with a double-precision one | A stored value equals the shortest decimal that rounds to it | `observation_equals_...` |

Comparing both sides in single precision was the simple repair, but a large meter's small increase would then count as equal.
K27 was fixed earlier: see [import-ambiguities.md](../../../decisions/import/import-ambiguities.md), which also covers K28.

**Cost.** A unitless column that mixes `Off` with speeds now drops those rows, with a warning.
