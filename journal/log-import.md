# Log import

## Problem

A site is a small PC, and `local` runs 120 of them on one machine, so a 3-million-row log has to load in under 2 s with
little more memory than its 240 MB of transitions. The same code has to read historians' exports without misreading them.

## One table, changed in place

Rows are decoded straight into the buffers that become the `Log`. Sorting, merging duplicates, picking one row per step
and dropping unusable rows all move rows inside those buffers. An unusable cell holds NaN, +inf or -inf for empty,
invalid or out of range, so the cause needs no second array and survives expressions.

The peak is 303 MB: the log, 8 bytes a row for time, 4 for the series, 4 for the sort order, and the reader. Reusing the
series array for the order would save 12 MB and was not done.

| Change | Parquet, three runs | CSV, three runs |
|---|---|---|
| Every cell decoded by itself (ce99ff3) | 1.21, 1.26, 1.40 s | 4.84, 4.93, 5.00 s |
| Clean numeric columns copied whole; no trimming of plain cells; presized text buffers (c57d05a) | 0.85, 0.94, 0.98 s | 4.21, 4.31, 4.45 s |

These ran alternately on one core of an idle EPYC. Only the first of the three changes matters for Parquet's numbers. In
a profile of the first version, 27% of the time was the kernel clearing new pages and 14% the sensor warnings. Import
runs once a night, so I stopped there.

A file with 15 interleaved series takes longer, because the sort moves every row: 1.6 to 2.8 s in a development build on
a saturated machine, and not measured on an idle one. Reading 256 rows ahead of the moves (7696cb2) took 1.9, 2.6 and
3.1 s against 1.6, 1.7 and 1.8 s in alternating runs there, so it was removed.

## Ambiguity

- **Date order and decimal mark.** A fixed sample cannot settle them: a five-minute log that starts on the 1st has 3,456
  ambiguous rows. A pass before the import reads until the file settles both, usually in the first batch.
- **The autumn hour.** Choosing the earlier offset would merge two hours into conflicting duplicates. File order resolves
  them for each series and tag. When it cannot, the rows are skipped with a warning that names the line, since
  refusing two years of data for one hour helps nobody.
- **Conflicting duplicates** are an error. They are the only sign of an undeclared time zone or a missing series column.
- **Slower sampling** is an error until `hold_seconds` is set, because holding invents transitions in which nothing moves.

Four sample logs were rewritten in about 70 ways each. Two variants changed the result. A no-break space in one series
name split the series, which is fixed by normalizing names. A number in full-width digits is reported as status text
with its line, and I left that.

## Expressions

`evalexpr` is AGPL, so the choice was `exmex`. Its defaults were unsafe for rewards: it reads `-x^2` as `(-x)^2`, has no
exponent literals, and fails on `max(a, min(b, c))`. One pass over the tokens now rewrites these as it binds names.
My first rewrite of negation gave the wrong sign for `--x^2`. A property test against direct evaluation of random
formulas found that after 1,523 cases, and the second passed 50,000.
