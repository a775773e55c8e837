# Import ignores a detail of a legend or a JSON cell

**Known issue (wrong rows or no advice).** Import takes points that a legend names `Load (boiler 1)` and `Load (boiler 2)` for one, and ignores a unit that a JSON cell states only in a nested object.

Cases: `legend-parentheses-merge-points`, `wrapped-json-unit-is-ignored`. **Found by** testers of the fixes.

- `legend-parentheses-merge-points`: A parenthesis after the tag is dropped, since it often has the number of samples.
- `wrapped-json-unit-is-ignored`: Only a key of the outermost object counts, so a unit within `attributes` does not.

**No fix was attempted, and there is no expected failure yet.**
