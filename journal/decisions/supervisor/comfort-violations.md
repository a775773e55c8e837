# Comfort violations from delayed effects

On seed 302 of the [independent simulator](../learner/independent-simulator.md), violations rose by 1.06 points on the first night at
one plant (limit 0.1), and by up to 4.29 in trials (limit 0.2). Both are now much smaller, and **neither limit is met**.
Every figure is one run. Seeds 302 and 303 both guided the changes, so neither is held out.

## Trials

In summer, the remote temperature follows the supply over many hours. That filters the two-hour dither out, so the measured
sensitivity was 0, too small, or of the wrong sign. The temperature also kept falling after a fallback: 736 of one plant's
743 new violating steps were under its own controller.

`trial/headroom.rs` needs no measured sensitivity. It attributes all of a margin's variation to the action and lag that
correlate best with it, and allows 70% of the deviation that would have used up the smallest margin of the last six blocks.

These replays of 60 days keep the nightly policies fixed. Cells are mean cost %, worst rise in points, and plants over 0.2.

| Variant | Seed 302 | Seed 303 |
|---|---|---|
| Before | -3.53, 4.29, 5 | -2.45, 2.63, 6 |
| Bound only actions that are immediate on no constraint | -3.35, 4.29, 6 | |
| Bound the best-correlated action, unless its measured sign increases the margin | -2.76, 0.27, 1 | -1.75, 5.18, 2 (full run) |
| The same, with a floor on the action's variance | -2.83, 1.55, 2 | |
| **Bound it in both directions (chosen)** | -2.73, 0.27, 1 | -1.81, 0.58, 1 |
| The same, and record the scaled dither | | -1.79, 0.58, 1 |

The first variant failed because the supply is immediate on the plant's own temperature constraint. The second looked
finished until seed 303 measured -0.19 K/K at one plant, whose offset then wound up to -48 K. The floor is in the commit
"Bound a trial's delayed actions by the smallest recent margins".

The bound costs a quarter of the saving, most at heat pumps that had hardly any violations (-13.5% to -8.8%, -8.4% to -4.5%).
**One plant got worse**: seed 303's seasonal plant-05 went from -0.48% with 2.13 points to +1.18% with 0.03, and +2.5% in its
worst 14 days. For a month, its advice was 14 K above its own controller. A baseline that misses the seasonal switch is
the unverified suspect.

## First night

The tuned plant's small manual steps showed no significant response of the remote pressure to the supply. That response
counted as 0, so nothing guarded offsets of up to -14 K from its peers, where its log supported 2 K.

`model/lookahead.rs` bounds a cluster's delayed offsets by the margins of the following 0.4 horizons.

| Seed 302 | Mean cost % | plant-11, points |
|---|---|---|
| Before, `local` | -0.66 | 1.06 |
| Estimated responses against later margins, `local` | -0.64 | 1.27 |
| The same, `compare` with 8 rounds | -0.69 | 0.68 |
| Also scale the offset beyond the logged ones by the margin over twice its usual change | -0.70 | 0.21 |
| **The square of that factor (chosen)** | -0.70 | 0.18 |

The first guess, that only the delay was missing, was wrong: that rule alone gains nothing here, only in its unit test.
It seemed to work with `--trial-days 15`, but that option changes the weather, and the unchanged code also passed there.

## Field form

`compare --form field --sites 12 --poor 3 --scale 0.25 --rounds 8 --seed 301 --trial-days 40 --trial-start-day 73`
went from -7.03% to -8.30%. One plant that had saved nothing explains the difference, so this shows no loss rather than a gain.

## Open

- The 0.58 on seed 303 is at a plant without remote sensors, and is unchanged.
- Both rules need a measured constraint, so they cannot change the +0.41 of `benchmarks/first_night`.
- The headroom skips a margin that an immediate action protects. Seed 304 (up to 0.50) was not run again.
- `Search::is_immediate` is true if an action is immediate on any constraint, which disables `shrink_globally` for the supply.
