# The merge of fetched rows misreads some changes

**Known issue (wrong rows or no advice).** A fetch can miss a corrected unit or a shortened last value, keep a corrected row twice, or leave new rows in a second column after a column's name has changed its case.

Cases: `corrected-unit-is-ignored`, `shortened-last-value-is-ignored`, `one-duplicate-makes-flag-a-key`, `renamed-column-drops-new-rows`. **Found by** testers of the fixes.

- `corrected-unit-is-ignored`: An unchanged reading keeps its stored unit, also where the source has corrected that unit.
- `shortened-last-value-is-ignored`: A correction from 900 to 90 in a period's last cell looks like a response that was cut.
- `one-duplicate-makes-flag-a-key`: After one reading was sent twice, a text flag counts as a label, so a correction that changes it replaces no row.
- `renamed-column-drops-new-rows`: After `level` becomes `Level`, the file has both columns, which import reads as one tag.

**No fix was attempted, and there is no expected failure yet.**
