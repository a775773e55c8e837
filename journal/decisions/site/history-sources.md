# Fetching history from the plant's systems

## Problem

Each plant needed its own export job, and a log that had ended two years earlier raised no warning. A fetch must survive
a kill at any point, rows that reach the historian late, equal timestamps, and a historian that deletes old rows.

## How a fetch resumes

These options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| A cursor at the newest timestamp | `>` loses rows with an equal timestamp, `>=` repeats them, and both lose late rows. A command's timestamps would have to be parsed outside import |
| A cursor with an overlap, and a union of lines | A corrected value conflicts with its old line, and import then refuses the log |
| Everything, every night | 4 s for two years of 20 tags, but hours for a historian with a row a second. It loses what the historian has deleted |
| Monthly files, of which the last is replaced | A historian that keeps a week deletes the month's start before its end arrives |
| **Disjoint periods, each requested whole: months for the past, days from now on** | Chosen. The file names are the only state |

- A period is requested again while it is within `late_days` of the newest stored one. Measuring from the clock would
  settle the empty days of a historian whose replication has stalled.
- A thirtieth of the older files is requested again each day, so a row arrives however late it is.
- A response removes no row. A source that deleted old rows and one that deleted a wrong row give the
  same response, and only the first loss is irreversible.
- An empty period has no file, so each fetch asks again. After an empty month, one request asks whether the rest of the gap
  has any row, and halves it if so. The 50 years before a log cost two requests.
- Other settings get another directory. Mixing could keep the rows of a query for the wrong plant, and replacing could
  lose years.

## What a test against exported files found

| Case | Result | Now |
|---|---|---|
| A command prints a title, units or `(0 rows)` | Two empty periods looked like a command that ignores its period, so every fetch failed | Each fetch first requests a day in a year's time. An equal output has no rows |
| Lines end in a carriage return | No row was counted, so none was stored | Both line ends count |
| A pause or a nightly stop spans midnight in UTC | Import took the gap between two files for a lost export, and ended every hold | A source's files are one export |
| The first fetch is interrupted | The newest months alone decided the stored contracts, which are final | They are stored after the first complete fetch |
| `?dbname=`, `?host=`, `?port=`, `?options=` or the default database changes | Two plants' rows were mixed in one directory | They are part of the directory's hash |
| A table has a second timestamp column, such as `corrected_at` | The first one filtered, so rows in which it is null were lost | The query must say which |
| A wrong row is deleted at the source | The file stayed without a word, and so did its other rows after a correction | A warning names it |

Ignoring digits in the comparison with the empty output would also recognize a title with the export's time, but could discard a
sparse period of a source that repeats its last value. Such a title only costs a file for each month since `start`.

Keeping deleted rows is a limit. These histories give the same responses: an engineer deletes a faulty afternoon, or the
historian is restored from that noon's backup and resumes at midnight. Only a retention period can be told apart, since it leaves no older rows.

Local times without an offset lose their two autumn hours, with a warning, if an index returns them sorted.

## A response is merged by row

Replacing a file by any response with as many lines lost rows in five ways: late rows beside retention, an error page, a command without
placeholders, a wrong clock, and nulls in a pivot. Line counts cannot show any of these.

| Option | Why not |
|---|---|
| Keep every response, and let import prefer the last | Each day would add seven files, and import refuses conflicts on purpose |
| A union of lines | A corrected value conflicts with its old line |
| Parse with import's reader | It needs the task and `[format]`, and the agent fetches before it has either |
| A key of the time and all text cells | A quality flag changes with the corrected value |
| A key that gains one label at a time | Built first. It missed labels that help only together, and took a reading instead |
| **A key that starts with all columns, and loses each one that the rows do not need** | Chosen |

Equal lines are matched first, so the key matters only for the rows that have changed or gone. A stored row without a counterpart stays
after its predecessor, and a null keeps the stored number. A column that the source has dropped stays. If the tables cannot be aligned, the file is kept under another name, and import reads both.
The property test has 13 forms of output, among them decimal commas, numeric tags, a time of correction and UTF-16.

A response that only appends is compared as a stream. Any other change needs both texts in memory. Where under a tenth of the rows share a time, the key is the time alone, so
a deleted row and a late row of another tag with exactly its time would count as a correction. So would one of another series with the same tag, if no time in either table has both: that label looks exactly like a quality flag.

## A source changes its header

Three rounds of rules for single cases each broke another case, because one function decided about columns, rows and cells together, and for every kind of source. The invariant is that
import reads the last value that the source gave for each time and tag, in the unit that it had. Where that is unknown, both rows stay, and import names the conflict. Three separate steps keep it:

1. **Columns** (`columns.rs`) are paired by import's own rule for names, and then by their cells: over 90% must recur at their times. Zeros do not count, and a constant number does not pair two names.
   A pair with equal cells has the response's header, so a new name applies to the expired rows too, unless that header changes or drops its unit.
   If the name is the same but the unit and the cells differ, the source has converted the column. The rows that it lacks then move to a file with their own header, as does the whole table if the response lacks one of its labels, or replaces a long table's values by an unknown column.
2. **Rows** (`key.rs`) are paired by time and labels. A label tells a tenth of the rows apart, or is a text that explains most rows with one key and different readings. A row that was sent twice, a flag in the repeated hour and a UUID make none.
   Ignoring all rows with equal readings was a wrong guess: the older property test then lost a series whose few rows equalled another's. Such a text is a label if each of its values occurs beside another.
3. **Cells** (`cells.rs`) come from the response, unless they are null or would give a stored number another unit. Only a command's output can be cut.

| Option | Why not |
|---|---|
| Keep the stored file beside the new one after any change of the header | The next correction conflicts with it, and stops the site |
| Move a dropped column to a file of its own | A dropped `unit` column would no longer apply to its rows |
| Pair names without any bracket, as import matches a tag | `Load (boiler 2)` would overwrite `Load (boiler 1)` |

A property test changes the case, the names and the units of the header, beside resent rows, row IDs, corrections and retention, and reads the files as import does.
A file that was set aside gets no corrections, so a row that expires and then returns with another value is a conflict.

## A source changes a unit

Stored readings that recur unchanged under another unit mean either that the unit was wrong, or that the meter has changed and the source prints its present unit. The two responses are the same.

| Option | Result |
|---|---|
| Keep the stored unit | Built. A corrected unit never applied, silently |
| Take the new unit, except for OPC UA | Built. A join with a table of tags made 600 readings 3.6 times too small, and overwrote their unit |
| Compare the level of the new readings with both meanings | On paper: an older period has no new readings, and a plant's level may change by as much |
| Store both rows, so that import names the conflict | On paper: the site stops, and no setting says which file wins |
| **Keep the stored unit, and fail the fetch until `source.corrects_units` decides** | Nothing is overwritten, the site trains on, and `status` shows the error |

With a column of units, the new rows are stored meanwhile. With a unit in the header, that period's are not, since a column has only one. Other periods are stored in either case.
Another spelling of the unit needs no setting, nor do zeros, nor a few unchanged readings among converted ones. Nobody is asked about the readings between the last fetch and the change, which arrive only under the new unit.

## One set of rules for every syntax

A tester found six regressions in the merge. Each came from a rule that was copied, or applied to more cells than it was meant for. The invariant is that a stored reading is neither lost nor read differently.
The rejected options were judged on paper.

| Problem | Rejected | Chosen |
|---|---|---|
| Another delimiter | Converting the stored rows: one file would have two decimal marks | The ordinary cell merge runs on decoded cells, and a stored row goes only if that takes nothing from it |
| Two spellings of an instant | Keys of instants: where each tag has its own spelling, the key has no label, so one tag's row would replace another's | No respelling in such a table |
| A cleared number beside a validated flag | Restoring only the columns that import reads: a fetch serves any task | A number under a bad flag was no reading |
| A column's new type | A list of types for each file: a merged file has rows of both. Decimal commas: the new text may have points. Refusing the log: the site stops | Stored numbers get a form without a point, before the types change |

A third property test changes delimiters, nulls and spellings of times under a `[format]`, which the first two lacked.

## PostgreSQL

`copy` takes no parameters, and inserting them as text needs a lexer for SQL. The query is wrapped instead, and the server casts
each column to text, so no type needs a decoder. The bounds are a microsecond before midnight, so that `between` and `>` also
give each row once. The session keeps the server's time zone, since the query was tried with it.

`python -m benchmarks.source_fetch target/debug/pessimist`: 4,208,220 rows over TLS on loopback, alternately, with the
dev profile on a machine with a load of about 200 on 32 cores.

| | Three runs |
|---|---|
| `psql \copy` | 3.27, 4.14 and 4.10 s |
| First fetch, with a sync for each file | 4.81, 5.10 and 4.34 s, in 41 MB |
| Next fetch | 0.28, 0.25 and 0.36 s |

## OPC UA

asyncua 3.0.1 gives no continuation point to a page that the client's limit ended, and its continuation point is a timestamp,
which repeats equal ones. Starting each page at the last timestamp lost backfilled values, since it also returns them in the order of their insertion.
So a request is narrowed until one page holds its result.

## Old logs in the status

They are listed apart from the sites' problems. Every generated or archived log is old, and `local` would list all its plants.
