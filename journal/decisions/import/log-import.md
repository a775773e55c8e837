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

## Damage, and why the reader works by lines

A `csv::Reader` over the whole file lets one stray quote swallow the rest, and cannot change its delimiter at a later
header. The reader now takes one line at a time and gives only quoted lines to `csv-core`. The live reader shares it.
Damage is skipped, but a log with over 100 and 5% unreadable rows is refused, since that is a wrong setting.

Seconds in alternating runs on one EPYC core, before (8f6ed58) and after. Each group of rows is another machine.

| Change | Parquet, 3M rows | CSV, 3M | Quoted, decimal commas, 1M | Long, 4M lines |
|---|---|---|---|---|
| Before | 0.90, 0.99, 0.91 | 4.21, 4.34, 4.54 | 1.82, 1.80, 1.79 | |
| Line reader and fault rules (3711b10) | 1.05, 1.01, 1.27 | 4.57, 4.65, 4.26 | 1.90, 1.88, 1.98 | |
| Before | 1.00, 1.07, 1.05 | 5.27, 6.53, 4.30 | 1.83, 2.09, 1.86 | 1.21, 1.33, 1.32 |
| Column statistics in vectorized blocks, no `arrow-cast` (f332119) | 1.12, 0.87, 0.86 | 4.89, 3.85, 4.22 | 2.25, 1.87, 1.86 | 1.93, 1.41, 1.37 |
| Before | 0.90, 0.96, 1.00 | 4.33, 4.61, 4.48 | 2.36, 1.85, 1.82 | 1.84, 1.52, 1.21 |
| A repeated timestamp is parsed once (c711c41) | 1.14, 1.05, 0.79 | 5.21, 4.29, 3.93 | 1.97, 1.82, 1.91 | 1.70, 1.13, 1.19 |

The end state is level with the start, within the noise. Skipping an overlong line at first read a 5 GB line to its end,
for 16 to 20 s, so a line over 17 MiB now ends the file.

## Units

Converting every stated unit silently was rejected. `control` reads bare numbers and `[limits]` has no units, so a plant
whose header says MW would train on right values and then run on wrong ones. The site therefore declares a unit once, and
files are converted from what they state after that.

Refusing all timestamps without a zone was rejected too: alone, they give the right time of day. They are refused only
beside timestamps with an offset, in a task that reads the clock.

## Sensor faults

Dropping what the old warnings detected removed real data. These showed on 12 sites of each simulator:

| First rule (commit where it landed) | What it removed | Rule now |
|---|---|---|
| A changing reading that rests for 72 steps is frozen | 27,140 of 51,840 rows: a tank whose pump is off | Kept after a switch-off, and when regular |
| The same for advice (f096d71) | 47,758 of 132,878 rows: a heating curve at its floor | Kept at an extreme of its fluctuations |
| A jump to 0 is an outage (f096d71) | Every midnight of a logged hour; a battery that stops | It must jump back, and not be the tail of smaller drops |
| Faults are found before `running` | Nothing, but three false warnings per site | `running` is evaluated first |

The standard and hard forms and the nine benchmark simulators now lose nothing, and the field form only meter readings.

Meter resets are found on the meter, not in the reward, where a zero reading soon after a reset is too small to stand out.
A brief loss needs 500 times the usual reward to be dropped, and a gain 20 times, because a fallback makes real cliffs
brief. That factor is reasoned, not measured. A sensor that freezes at its extreme so far is missed by advice.

## Build

`pessimist-task` holds `Task` and `Log`. A Cargo feature would not have taken Parquet off the learner's critical path,
since a workspace build unifies features. `arrow-cast` and `arrow-ord` took 48 of 310 s of this crate's compilation units,
and 118 lines replace them. With the new archive and workbook readers, a cold release build of the crate took 596 CPU
seconds against 686 before, one run each.

## Assumptions about the new libraries

| Library | Assumption | Source | Result |
|---|---|---|---|
| calamine 0.41 | A sheet can be read in bounded memory | `xlsx/mod.rs`, `lib.rs` | Only through `worksheet_cells_reader`; `worksheet_range` builds a dense matrix. A million rows take 164 MB, with the log |
| | Its other parts are bounded | `read_shared_strings` | **Wrong.** All strings are loaded, so we expand and measure each part first |
| | A serial just below midnight rounds into the next day; the 1904 epoch is applied | `datatype.rs` | Holds |
| zip 9.10 | A member's declared size can be trusted | | Not relied on: we count the expanded bytes |
| flate2 1.2 | `GzDecoder` reads appended members | `gz/read.rs` | **Wrong.** `MultiGzDecoder` does. A wrong checksum shows only at the end, so the file's rows are rolled back (tested) |
| csv-core 0.1 | Every byte-order mark is removed | `reader.rs` | Only at the start of its input, and unquoted lines never reach it, so we strip them |
| oem_cp 2.1 | An undefined byte can be told from text | `string.rs` | `decode_string_lossy` gives U+FFFD, like `encoding_rs` |
| jiff 1.2 | `TimeZone::get` uses the bundled database | `tz/db/mod.rs` | **Wrong.** It prefers the system's, so we call `TimeZoneDatabase::bundled` |

## Drafts

`init` reads an export once and keeps at most 1,024 evenly spaced readings per tag. It matches names by a small word list,
and never picks a tag by its values alone, since a supply temperature and its setpoint look alike. Seconds in a development
build on a busy machine, one run each:

| Steps of 7 tags | `init`, WinCC CSV | `check-log` | `init`, workbook | `check-log` |
|---|---|---|---|---|
| 100,000 | 0.3 | 1.0 | 1.1 | 2.8 |
| 1,000,000 | 2.0 | 6.4 | 11.0 | 20.3 |

## Expressions

`evalexpr` is AGPL, so the choice was `exmex`. Its defaults were unsafe for rewards: it reads `-x^2` as `(-x)^2`, has no
exponent literals, and fails on `max(a, min(b, c))`. One pass over the tokens now rewrites these as it binds names.
My first rewrite of negation gave the wrong sign for `--x^2`. A property test against direct evaluation of random
formulas found that after 1,523 cases, and the second passed 50,000.
