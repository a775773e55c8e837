# An emptied log directory is judged by bytes

**Known issue (wrong rows or no advice).** A job that moves a directory's files within the log and compresses them stops the site, and an unmounted subdirectory with under a quarter of the log's bytes goes unnoticed.

Cases: `compressed-inbox-stops-site`, `unmounted-compact-share-is-accepted`. **Found by** testers of the fixes.

- `compressed-inbox-stops-site`: The log shrinks although it has lost no row.
- `unmounted-compact-share-is-accepted`: A compressed history with 45% of the rows has too few of the bytes.

**No fix was attempted, and there is no expected failure yet.**
