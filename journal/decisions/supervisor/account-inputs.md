# What may reach the accounts

## Problem

Testers defeated the accounts in eight ways without touching their rules: with markers in live and logged rewards, an absent meter, an hourly feed, a shadow process and a new name.
True losses of 14 to 38% passed, and exhausted budgets were reset. Each time, an input was trusted before any account saw it.

## Decisions

**Readings.** A step that would lose or gain a month's cost is unknown, and so is the exact repetition of an outlier of 7.5 hours' cost within about a block. At first that was only the fallback, which is shorter than the time for which steps stay charged.

- Treating every large outlier as unknown was rejected. The account of gaps admits 24 such steps, so a real spike of 80 hours' cost could have recurred 24 times.
- Recognizing a marker by its value at any later time was rejected: a task can have a fixed penalty for a trip. Within that time, the first reading has already exhausted the fortnight's budget.

**The unit.** The cost reference leaves out hours above 48 times the median day's mean, unless they are over a tenth of the log. A quantile of single steps was rejected,
since a meter can put a day's cost into one step. Clamping was rejected, since 5% of the rows at 20 times the usual cost would still double the unit.

**Time.** A gap counts as advised time if it is at most twice a recent one, a memory that halves with each row. The gap before it must have passed that test too, or a second outage would count as a period. So the third gap of an hourly feed is the first that is charged.

- Charging every gap was rejected: each reboot of over two hours would exhaust the account of gaps, although the plant's watchdog had ended the advice.
- Using only `format.hold_seconds` would have missed a sparse feed that declares none.

**Shadow mode** has its own journal and monitors. Without any file, it would forget a frozen sensor at each restart, and report no lasting problem.
Letting it write until the first real advice was rejected, since a wrong feed could then keep that advice from ever starting.
Wholly separate files were wrong too: real advice started from the log's price, and lost 7.7% instead of 2.8% after that had fallen. Real advice now reads them at its start, but only to restrict itself.
A later level that differs by 5% makes it measure its own. Copying the level was rejected, since a wrong feed in shadow mode could then hide a loss.

**Resets and names.** Only a later `equipment_changed` resets the accounts. A new name takes the largest usage of all loops that it may be.

The rejected options were reasoned through, and not run.
