# Another block length removed all earlier months

Case: `settling-change-drops-measured-savings`. **Found by** a tester of the plant's live advice. After a rise of `settling_hours`, which `savings` itself advises, two months were gone without a message.

**Cause.** The record of the earlier blocks was renamed, and `savings` never read such files.

**Fix.** Each stored schedule gets its own fit, and a month sums their parts. The blocks in which the schedule changed are left out. This also restores the months that release 0.4.0 had set aside. [The decision](../../../decisions/supervisor/sum-of-months.md) has the alternatives.

**Test.** `months_outlast_changes_of_the_block_length`.
