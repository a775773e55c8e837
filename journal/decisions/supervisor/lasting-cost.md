# A suspected lasting cost gets long baseline blocks

## Problem

A cost that advice builds up over days also raises the baseline blocks' cost. The loss account took it for a price, and `savings` reported [a saving for a loss](../../bugs/fixed/supervisor/bug-harm-outlasts-settling-time.md).

## Decision

The smoother's filter also whitens two moving averages of the advised time, of 0.7 and 5 blocks. The slower one's coefficient is the lasting cost (`accounts/lasting_cost.rs`).

| Standard score | Effect |
|---|---|
| Over 2, for a cost above the measured gain. It rises to 3 for gains from 20 to 30% | The own controller gets six blocks in a row, in every twelve. Fouling fades in them, and a price stays |
| Over 3 | `savings` gives no figure, until the score is below 2 |
| Over 4 | Each advised hour is charged the whole cost that it will cause. Otherwise the tail during a pause would be free |

Below a score of 2 nothing changes.

## Options

The plant of `tests/plant/lasting_costs.rs`, for 70 days on tuning seeds. Advice saves 6%, and fouling costs 18%, so an unchecked plant loses 10%. Cells are the mean loss in percent, with the worst plant's in brackets.

| | Fouling, load of 2% | Fouling, load of 5% | No fouling, load of 5% |
|---|---|---|---|
| Charge from a score of 3.5, no long blocks (6 seeds) | 5.2 (10.1) | 8.7 (10.0) | not run |
| Charge from 2.5 (8 seeds) | 2.3 (9.7) | 7.3 (10.0) | -5.2 (-5.1) |
| Charge from 2 | 2.2 (7.8) | 6.8 (10.0) | -4.6 (-0.7) |
| Long blocks from 1.5 | 1.7 (3.0) | 6.4 (9.6) | -5.0 (-3.4) |
| **Long blocks from 2** | 2.1 (3.9) | 7.2 (10.0) | -5.2 (-4.9) |

The table predates the condition on the gain. Without it, one of 24 plants of the year benchmark spent 43 days in long blocks for a suspected cost below its saving, and saved 7.2% instead of 8.9%.
On a new seed, [48 plants save 6.35% instead of 6.39%](../../measurements/year-without-constraints.md).

A long block forgoes the gain, so [false ones](../../bugs/fixed/supervisor/bug-daily-price-starts-long-blocks.md) cost most where advice saves most. These options were compared on tuning seeds.
"Effect" takes the gain from the smoother's state, if that exceeds the moving average. The first column has a saving of 33%, no lasting cost, and a daily price with a deviation of 25%.

| Long blocks begin | Their days in 60 (12 seeds) | Loss: saving 6%, fouling 18%, load 2% (12 seeds) | Loss: saving 20%, fouling 35%, load 5% (8 seeds) |
|---|---|---|---|
| From a score of 2 | 3.0 | 2.9 | 4.6 |
| The same, with the effect | 3.0 | 2.9 | 4.7 |
| If the cost exceeds the gain by a standard error, with the effect | 0.7 | 3.1, and one plant's cost is never found | not run |
| From a score of 20 times the gain, within 2 to 3, with the effect | 0.9 | 2.9 | 6.6 |
| From 12 times the gain, without the effect | 2.7 | not run | 4.6 |
| **From 10 times the gain, with the effect** | 1.3 | not run; the score stays 2 | 4.7 |

## Wrong guesses

- **A pause would refute a false charge.** It confirmed one: the score went from 2.6 to 4.3, since the pause began after a rise that noise then took back. The paused plant gathered no further evidence, and stayed paused for 86% of the time.
- **`savings` could find the cost in the log alone.** The fading within a block, which it also tests, is two standard errors after 70 days. A regression of each block's residual on the earlier assignments, with autoregressive errors, was expected to give five.
  It gave 1.0 on average, and with both tests 28 of 30 losing trials got a figure. The assignments are balanced within six blocks, so they hardly vary over days.
