# A partly written site.toml lifted the limits

Case: `partial-config-lifts-limits`. **Found by** a tester of the site agent and connectors. [Reloading the limits](bug-edited-limits-ignored.md) caused it.

**Symptom.** During a save in place, `control` wrote 84.5 with `min = 92`.

**Cause.** The start of a file can be valid TOML, and only an empty file counted as incomplete.

**Fix.** A running process keeps each bound that the file lacks. While the text is the start of the earlier one, no bound gets wider either.

**Limit.** A file that is both edited and cut inside its last number, or cut when a process starts, looks complete.

**Tests.** `no_part_of_a_file_widens_a_limit`. `test_edited_limits_apply_to_the_next_row` required that a file without its last line lifts the limit,
which is this bug. It now requires that the limit stays, and that a wider one applies.

**Cost.** Deleting a bound needs a restart, as in 0.2.0.
