# Gaps, damage and late lines in a live feed

**Problem.** Import and a live feed shared the resampler, but only import knew when a held value is lost. Testers showed four ways in which live advice read a value that a replay of the same
lines calls unknown, or missed a violation. The worst broke a ramp of 1 K a step by 13 K.

**Decision.** A stream gets import's own `LostUpdateTracker` and `GapRule`, and their results enter the same `HeldValues`. A property test compares a faulty feed with its replay.
It found one more bug at once, which both had: [a truncated line was read as a header](../../bugs/fixed/import/bug-truncated-line-read-as-header.md).

These options were rejected by reading the code, and none was built:

- *Insert an invalid sample for a lost update.* An optional sensor that never reported would become missing instead of absent, and the sample would extend the steps of held values.
- *Check a late line at once.* The other tags of its sample may follow, so a constraint on two of them could fail falsely. The check waits for the next answer, unless the sample may expire first.
- *Let the supervisor drop a repeated violation.* It charges the step in which it hears of one, so only the reader can recognize a resent line.
- *Hand the decoded held values to a changed task's reader.* That task may read other tags, or convert them differently. So the text is replayed. The omitted lines would look like a gap, and would hide
  a real one, so each line keeps the first reader's verdict on the gap before it.

**Limits.** A stream cannot wait for the end of a gap, so any line ends a silence, where import waits for a frequent required column.
A damaged line of a tag that only the next task reads is kept only if no later one has the same text apart from its numbers.
Three seeded tests cover the agreement. `row_agreement.rs` compares whole rows of import, a replay, a feed and `control`'s pushed values, with gaps and restarts. `faulty_feeds.rs` adds damaged and late lines,
and `a_task_change_in_a_faulty_feed_changes_no_later_row` a new reader. These two compare only observations and violations, and no single test combines all faults.
