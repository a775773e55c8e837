# What the site model needs

## Problem

`safety` had 3,239 lines, first nights saved 0.7%, and one plant's file was 2.2% worse for an unknown reason. The aim was 2,000 lines.
The parent of the commit "Simplify the site model" has everything that was deleted.

Figures are mean cost changes in percent under the policy files, from one run with fixed proposals. Unless stated, they cover 14 fleets of
`benchmarks/first_night`: field, alliance, standard, district and building. The reference is -0.66 with 57 adopters, of whose lower bounds 2 fail.

## The plant at +2.2%

Its operator already left customers short in 6.5% of the steps, which no meter or constraint showed. Running each part alone in the simulator, the
fitted baseline cost +0.7, and 0.02 to 0.16 bar less pressure +0.8. Unrelated changes moved the result between 0 and +7.7. The log does show the
limit: in a tenth of the rows, the remote pressure rests at 0.5 bar.

| Attempt | That plant |
|---|---|
| None | +3.7 |
| No tolerance beyond the logged range | +2.6 |
| Twice the baseline's steps | +3.4 |
| **Return control where a sensor rests at an end of its range** | 0.0 |

The rule applies without measured constraints. It also fires at harmless floors, which costs 0.2 on the standard form. Plants
that lack that sensor still gain up to 0.8 points of violations.

## Ablations, each by itself

| Removed | Cost | Adopters | Other | Deleted |
|---|---|---|---|---|
| Shrinkage of the interactions | -0.49 | 48 | | No |
| Feedback in the baseline | -0.72 | 63 | A building at +5.4 | No |
| The tank | -0.60 | 54 | | No |
| Cross-validation and the baseline's error, together | -0.79 | 80 | 7 bounds fail | No |
| Weights and the moving sum, together | -0.63 | 57 | Field -0.88, not -1.10 | No |
| Removal of the baseline's unused inputs | -0.67 | 61 | | Yes |
| Cluster memberships in the basis, and then its principal components | -0.73 | 60 | | Yes |
| Squared offsets | -0.80 | 66 | The fleet check refuses 11 more good candidates | Three of four |
| Water-filling of the margins (district only) | -0.11, as before | 10, as before | | Yes |
| The replay, for a steady state per cluster (district only) | -0.11, not -0.14 | 15, not 16 | 5 bounds fail either way; stored energy also differs | Yes |
| Its own role inference, for the learner's (independent only) | -1.11, not -1.90 | 4, not 6 | Both make about 85 errors on 48 plants | No |
| Half of the outcome network's width and steps | -0.63, not -0.72 | 51, not 61 | | No |
| A third of the baseline's width | -0.66, not -0.72 | 57, not 61 | | Yes |

**Wrong guess.** The moving sum at plants without a tank, the stored-energy regressors and the moving averages' start values each seemed free on the tuning fleets. On
district seeds 101 to 103, 10 of 19 lower bounds then failed, and 3 of 12 after restoring all three. I had also blamed the tank's gain, but without it 5 of 15
still failed. So most of the crate earns its lines in the estimate's honesty, and it ends at about 3,090 lines.

## More saving

On the field form, twice the extension beyond the log gains nothing by itself, because the sensors' logged ranges bind first. Where all
constraints are measured, those ranges now extend by 2 standard deviations, not 0.3. Together they took `independent` from -0.9 to -1.9.
Recent violations are compared with the 70% quantile of earlier periods, since the mean took a winter for a fault.

| Held-out seeds 104 to 106 | Old | New |
|---|---|---|
| Field | -1.04 | -1.3 |
| Alliance | -0.52 | -0.5 |
| District | -0.10 | -0.1 |
| Building | -0.78 | -1.5 |
| Worst plant; worst rise in violations | 0.0; 0.30 | 0.0; 0.20 |
| Lower bounds that hold | 56 of 57 | 63 of 64 |

The rest of 85c7974's 3.6% came from plants without variation, whose logs support no move.

After 85 trial days with mixed faults on seed 101 (`benchmarks.year --score-files`), the files gave -1.5 on alliance and -2.0 on independent. The worst plant was
+0.24, and violations rose by at most 0.14 points. On seed 1, the trial's own violations kept 5 of 24 plants from adopting.
