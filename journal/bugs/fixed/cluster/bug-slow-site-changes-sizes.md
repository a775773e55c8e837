# A site that misses the first round changes the sizes for the whole night

Case: `slow-site-changes-sizes`. **Found by** a tester of the learner. 0.2.0 has it too.

**Symptom.** One of five `field` plants was late for a later night's first round, and `tank_level` became a plant size for that night. That costs a round. In
the first night after an upgrade, nothing was released.

**Cause.** A trained policy takes new sizes in a run's first round, when only that round's uploads count.

**Fix.** `update_size_scaling` keeps the sizes if they follow from that round's uploads together with the previous run's statistics of the absent sites.
Those statistics never cause a change: after a correction of the logs' units, they would look like plants of another size.

**Cost.** The sizes outlast a site that has left by one night. If the sizes really change in a night with a late site, that site has no part in the new ones until the next night.

**Test.** `a_site_that_misses_the_first_round_does_not_change_the_sizes`.
