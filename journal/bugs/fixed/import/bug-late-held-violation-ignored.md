# A live feed ignored the violations in late lines

Case: `late-held-violation-ignored`. **Found by** a tester of the plant's tools.

**Symptom.** An on-change sensor's lines arrived five minutes late. None of 70 violations was charged.

**Cause.** A late line was stored, but no check read it.

**Fix.** Before each answer, the samples since the earliest late line are checked again. A violation's time is remembered for 12 steps, so a resent line is not charged twice. See [the decision](../../../decisions/import/faults-in-live-feeds.md).

**Test.** `each_violation_is_reported_once_however_late_or_often_its_lines_arrive`.
