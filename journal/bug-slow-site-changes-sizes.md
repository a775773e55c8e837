# A site that misses the first round changes the sizes for the whole night (open)

Case: `slow-site-changes-sizes`. **Found by** a tester of the learner. 0.2.0 has it too.

**Symptom.** One of five `field` plants was late for a later night's first round, and `tank_level` became a plant size for that night. That costs a round. In
the first night after an upgrade, nothing was released.

**Cause.** A trained policy takes new sizes in a run's first round, when only that round's uploads count.

**State.** No fix has been attempted. Keeping the previous run's statistics of absent sites for that decision is the likely one.

**Expected failure.** `a_site_that_misses_the_first_round_does_not_change_the_sizes`.
