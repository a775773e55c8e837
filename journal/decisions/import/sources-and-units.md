# Sources and units come from a file's structure

**Problem.** A list of 22 words decided which columns identify a meter. It missed `asset`, and refused `pressure sensor`. Units were read from a few fixed positions.

## Sources

Import stores one byte per row for up to eight unused columns of text or whole numbers. It checks 16 windows of the sorted rows, with each column, the file and the
reading's level as the label. A label is a candidate if most of its readings follow another label's, at least every two steps.

| Evidence of a second source | Ordinary log that it must spare |
|---|---|
| The label is periodic, and its own previous reading is the closer one (a sign test at 5 standard deviations) | `host` alternating over one signal |
| The label is periodic, and 90% of its readings lie on one side of the others | A counter, which rises in both directions |
| A column's labels are each periodic, the rows together are not, and neighbors agree no better than readings a period apart | Periodic rows beside event rows; two exports of one tag |
| The rows are irregular, or have no label, and the levels are 4 times the usual change apart | A burner's state, which lasts several rows or recurs irregularly in a regular log |

| Option | Result |
|---|---|
| More words | Rejected: each one refuses another ordinary column |
| Any column with two values in most steps | Rejected: every flag of a fine log |
| Only the readings, without labels | Kept as the last case. Alone, it misses a gain of 1.05 |
| Read the labels in a second pass, if the log is fine | Rejected: it doubles the time of ordinary fine logs |

**Limits.** Two meters that alternate at even intervals, and differ by less than their noise, have the same rows as one signal that two hosts log in turn. They are merged.
Two hosts that poll one noisy sensor at uneven offsets, and name themselves in a column, are refused for the opposite reason, until `duplicates` is set.

Two meters that take turns on one clock, for several rows or at random, have the rows of two boilers under one meter, and are merged too. A strictly periodic flag that lasts one row,
and which moves a reading, is refused until `duplicates` is set: the rows `00:00,900,0`, `00:01,270,1`, `00:02,905,0`, `00:03,268,1` are those of a burner with two stages,
whose mean load is 585, and of two meters that are polled in turn, whose mean is no plant's load. Only the column's name could differ, and names failed above. [A second reading](../../measurements/second-reading-of-import-gate-and-smoother.md) added jitter and slow meters.

`init` still chooses by name the column about which it asks. For any other, `check-log` names the column and its cells.

## Units

Each line outside the table is split into phrases, and searched for the header's names, the task's tags and known units. A unit belongs to the name before it.

| Statement | Result |
|---|---|
| The name and the unit are whole phrases above the header, or in a block of `Tag` and `Unit` lines | Converted |
| A sentence, one letter, a footer, a row of descriptions, a title above one tag, or no name, as in `Temperatures in °F` and `Units: °F` | Refused if it would change the values, until `unit` is declared |
| A unit of a number, as in `Design load: 45 MW` and `Peak load [MW],1.2`, or beside an unknown name | Ignored |
| A text column after a value, named after it, or between the time and the first value | Converted |
| A text column that could belong to either neighbor | Refused in the same way |
| A name and a unit as whole phrases, in a sheet or a file without a table | Refused in the same way |

## Cost

CPU seconds of `check-log` in development builds, on a loaded machine. The versions ran alternately, three times each, on 600,000 rows.

| Log | 0.3.0 | Now |
|---|---|---|
| 20 columns, CSV | 2.98-3.07 | 3.00-3.94 |
| 20 columns, Parquet | 2.03-2.37 | 2.01-2.49 |
| Long layout with held values | 2.98-3.11 | 2.94-3.07 |
| Five rows per step, with 12 unused flags, CSV | 2.89-3.15 | 3.11-5.14 |
| The same in Parquet | 1.57-2.23 | 1.93-2.13 |

The first version built a CSV parser for each row, and took 4 to 8 times as long. No test noticed; only this comparison did.
These rules added about 600 lines. The reader's other heuristics stay, since each reads or refuses files in a way that 0.3.0 documents.
