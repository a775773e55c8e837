# The controls of `pessimist compare`

## Problem

A night's gain could come from the sites' critics, as the method claims, or from the reference check, which ranks a few
policies in some rounds and gates every candidate. The full method's score cannot tell these apart.

## Options

Each switch removes or degrades one input. The scores are changes against the full method, from the runs in
`docs/results.md` of 8f6ed58 on seeds 201 to 203.

| Switch | Question | Result |
|---|---|---|
| `--noise-critics` | Does the check alone find the policy? | No: 6.5 to 9.9 worse on 30 sites, which is below the best plant |
| `--no-check` | Do the critics alone find it? | In part: 0.5 to 1.3 worse, and still 0.5 to 1.4 above the best plant |
| `--no-reference-log` | Must an alliance publish rows? | No: +0.3 on one seed, which is noise. The first round then has no probes. |
| `--pooled` | What does keeping the logs apart cost? | Nothing with this learner; see [baseline-tuning.md](baseline-tuning.md) |
| `--check-noise` | Does the gate survive an imprecise check? | At 1% noise it refuses 66 to 91 of 300 rounds |

## Choice

All stay as switches, because `benchmarks/learning` repeats them after a change to the learner. All are off by default,
since none improves the policy by more than the noise.
