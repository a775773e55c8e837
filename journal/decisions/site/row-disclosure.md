# What a task may make an upload reveal

**Problem.** The administrator writes the task, and a site checked only which columns it reads. With 24 masked observations, one upload gave 24 of 24 setpoints exactly, with their times.
Masks are only one way, since any two exact sums that differ by one row give that row:

| Attack | What gives the row |
|---|---|
| A mask | `(mean² + deviation²) / mean` of `inflow * mask` |
| A covered mask | The difference of the means of `level + inflow * mask` and `level` |
| Plain lags | The difference of the means of `lag(inflow, k)` and `lag(inflow, k + 1)`, which have all but two rows in common |
| Two uploads | A `running` or a range that omits one row, or a log that has grown by one |
| A copy | `1000 * mean(masked, 1000)` is the row's value in a thousand rows, so no statistic looks unusual |

On release 0.4.0, the first four decode values with a standard deviation of 33 to 82 to a median error of 0.00002, 0.07, 0.007 and 0.01 (`tests/operations/test_row_disclosure.py`). The last was only reasoned, as were the options that were not built.

**Options.**

1. *Refuse a column that few rows determine.* A covered mask and a copy pass. The refusal is itself an answer: `mask * (inflow > c)` is refused only if the row exceeds `c`, so ten proposals give the value. A spike in a log would also stop an ordinary task.
2. *Ask the engineer about every nonlinear expression.* This is sound for masks, but the heating template has comparisons and divisions, and `max(0, 15 - outdoor)` would need 120 approvals. Lags and ranges would still leak.
3. *Round the statistics.* A task can add a constant that moves a mean to a rounding boundary, and search from there.
4. *Differential privacy.* It needs per-row gradients in the training kernels, and a budget over years of nights.
5. *Three rules, each for what the others miss.* Chosen.

**The rules.**

- `find_disclosure_risk` reads only the task. It asks the engineer about a selective expression that names a time, or copies a row to more than 8 rows. The templates and examples have neither.
  `local` approves every task, since one person owns the tasks and the logs.
- `clip_selective_columns` bounds a row's share of a selective observation or action, and refuses nothing. It applies to the log and again to the learner's sample, which the run's settings choose.
- `UploadNoise` adds one width of the column to each sum over the log, a quarter of that to each cluster's sum, and `1 / sqrt(rows)` of itself to each regression coefficient.
  The seed is a hash of the sample and of the tensor, so a repeated upload averages nothing out, and a night stays reproducible. The site's own models stay exact.

**A wrong guess.** The first version covered the moments, the mixtures and the gain model's means, and passed its tests. A printout of the tensor `statistics` then showed that the profile holds each observation's exact
root mean square, from which a covered mask decoded again. A test now searches all tensors for exact moments.

**Two more wrong guesses,** which a tester of the fix found.

- *A polynomial is smooth.* In floating point it is not: `x + 1.5 * 2^52 - 1.5 * 2^52` rounds, and gave 24 of 24 setpoints. Underflow, an observation's single precision and the clamping to a wide range do the same.
  A bound on each literal would miss products of small ones and constant columns. Clipping each derived column would miss a mask that is a sum of dense steps. Asking about the mean of every derived column would include `mean(flow * difference)`.
  So `Polynomial` propagates coefficients and ranges, and an expression is selective if its rounding error can exceed 1/16 of its smallest coefficient, or its clamping 16 times that coefficient.
  The first limit was 1/256, which took `x / 1000 + 273.15` for selective. The limits assume that a sensor varies by about one unit or more.
- *Only observations and actions reach an upload.* Two constraints that were nonzero in one row gave that row as the ratio of their effects. The series of a selective constraint is now clipped for its effects alone, since the limits and reports must see the worst violation.
  A constraint with fewer than 32 known rows has no effect or calibration. Only whole numbers up to 65,535 are exempt from noise, and the day at two offsets counts as the time of day.

**Cost.** With a width of 5 standard deviations, the noise in a mean is 2% of a standard deviation at 256 rows, and 0.003% at 160,000. Its effect on the saving was not measured, beyond the tests of whole nights.
`compare` adds the same noise. The mean of a selective column over more than 8 steps, such as daily degree hours, needs approval.

## Ranks, copies and columns

A third tester decoded rows from the coverage, and from 8 copies of each bit in 44 columns. Both needed a cover: a term that gives the column a range, so that the clipping keeps the selected row.
These options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Count `running` among each column's dependencies | A column's range selects a day too, and a mask of values needs no clock |
| Take the coverage at rank 16 | A cover of 15 rows puts the selected row there. That row then also sets the clipping range, and so the scale, which gives its value |
| Noise in proportion to the declared range | It is sound, but a range of 1e6 would ruin an ordinary column |
| Approval beyond a number of nonlinear operations | One row's value needs 3, and `(hour_of_day >= 6) * (hour_of_day < 22) * level / flow` has 3 |
| **A secret rank, a test of stability, secret margins, and noise for the whole task** | Chosen |

The *sensitivity* is the Euclidean norm of the numbers of copies in all selective observations and actions. Every product of logged values counts as selective here, since a factor can be 0 in nearly all rows of a site's log.
The rank is drawn from one to two steps of 8 times the column's copies, and moves inward while the range is over four times that of the next step. A first version had steps of 16 times the sensitivity, which erased ordinary modes of 100 rows, and ended at the median, which a task could choose.
Their noise is multiplied by twice the sensitivity.
In a mixture, that first made the merge flag the upload as inconsistent, so the noisy values are scaled back.
The templates have no such column, so their uploads are unchanged.

`running` can also make a row the extreme of a *linear* column, by dropping all higher ones. A secret rank for every column would change each ordinary upload, and a test of the gap below the extreme
fails once the task thins out the rows there. But such a row is left in a segment of two or three. So a bound stays as it is if a segment of 32 rows reaches it, and is otherwise replaced.

## Rules that refused ordinary tasks

- *Clamping.* The rule on its size refused unit conversions, and its exemption left a mask. Now a value that is derived from inputs is not clamped, beyond the drift of a rolling sum.
- *The day at two offsets.* A seasonal price and the mask of a day's last row differ by an accepted reward, so no static rule separates them. Dropping the rows at midnight would cut every segment to a day.
  The site replaces their rewards instead, and the day is then equal at all offsets.

**What remains** is [open](../../bugs/open/bug-many-tasks-narrow-down-a-row.md).
