# A recent meter step was not flagged among slightly longer logs

Case: `recent-meter-step-not-flagged`. **Found by** a tester of [the comparison by dates](bug-price-change-before-most-logs.md), which caused it.

**Symptom.** One of four meters doubled in the last 3 of 48 days, and its plant adopted the policy, since the other logs began two days earlier.

**Cause.** A step in a log's last period was visible to an equal log only just, so any difference in the dates left no log to compare with.
A reader also found that the uploaded first hour could name a row that a task's `running` selects.

**Fix.** An upload has no dates any more, but only its number of transitions and the number of periods since the step. A log of up to twice the length can show a step in the last period.

**Cost.** Beside logs of two years, a step is still not flagged in its first 23 days, since a shared price change gives the same uploads. A log that ended long before the others is compared as if it had not.

**Test.** `a_recent_step_of_one_meter_is_flagged_among_slightly_longer_or_shorter_logs`.
