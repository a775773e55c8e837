# Some ordinary tasks need approval

**Known issue (wrong rows or no advice).** Sites refuse a task that averages a converted unit over an hour, or whose reward has a seasonal price at two steps, until each lists it in `approved_tasks`.

Cases: `unit-conversion-needs-approval`, `seasonal-price-needs-approval`. **Found by** testers of the fixes.

- `unit-conversion-needs-approval`: The mean of a pressure that is converted from Pa to bar counts as selective.
- `seasonal-price-needs-approval`: The day of the year at two offsets counts as the time of day.

**No fix was attempted, and there is no expected failure yet.**
