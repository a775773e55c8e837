# Contracts instead of run-time guesses

**Problem.** Over 20 open bugs came from rules that guessed, row by row, whether a constant reading is a rest or a fault, whether a
gap is a stop or a lost export, and how often a meter is read. Import and the live reader each had their own. Most of those bugs
had two inputs with the same bytes and opposite right answers, so no further rule could close them.

**Decision.** Each signal has a contract (`docs/signals.md`). One monitor applies it from past steps only, to logs and feeds alike.
Inference remains, but runs once on the whole log, and its result is text that a person can correct. At run time, an ambiguous
input is refused with the key that settles it.

| Option | Result |
|---|---|
| Every key must be declared | Rejected: released task directories would stop working, and 500 buildings would need answers |
| Propose again in each import | Rejected: three past freezes make the next one a rest |
| Propose once, store, and let the policy carry it | Built. The agent stores after a week of transitions |
| `control` needs every contract confirmed | Rejected: a wrong limit only declines rows. It needs the keys that excuse a constant reading |
| Delete the supervisor's `SensorMonitor` too | Rejected: it finds a frozen fine constraint within a few steps, and one that is stuck with noise. A contract takes 72 steps, and cannot see the latter |

**Costs.**

- A stored contract does not learn a new kind of rest, such as a boiler's first summer. Its rows are dropped and declined, with the
  key to set. Deleting `signals.json` proposes again, and so does [a correction of the column](../../bugs/fixed/import/bug-corrected-log-keeps-stored-contract.md).
- A gap of over four steps ends every hold, unless [the logger often pauses](../../bugs/fixed/import/bug-short-gaps-end-held-setpoints.md). That limit was an hour, which kept a setpoint of 70 for 90 after 30 lost minutes.
- An export of changes that has files only on weekdays needs `export_period = "none"`.
- A live feed with unevenly spaced amounts needs `interval_seconds`. Without it, its rewards are unknown.
- A site policy from before the contracts has none, so until the next night only the supervisor checks single sensors.
- A sensor that jumps to 0 and stays there to the end of its first log counts as frozen, since no run has ended.
- A feed that breaks its contract is declined until that is declared: a meter that turns hourly gets 8% of its advice.
- Five rows of `crates/supervisor/src/sensors/max_errors.txt` rose at first, and are back at the limits of 0.3.0. A sensor that is fine in the log and has 0.5 K live was wrongly
  declined in 335 of 4,032 steps, against 152. So a proposed limit is at least 288 steps while the feed is evidently coarse, and its freeze is found after 99 steps instead of 59.
  A fine sensor that is logged every 12 steps gets the limit of 72 steps.

**Not built.**

- A constraint that rests should grant no margin until a setpoint or `rests_when` explains the rest. Today a sensor that fails to a value
  in `rests_at` passes.
- A heat balance could explain a resting meter without `rests_when`.
- `check-log` could show where a fresh proposal differs from the stored one.
- `rests_when` is proposed only for a counter that another one replaces.
