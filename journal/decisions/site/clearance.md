# An offset needs a clearance

## The problem

A reversed meter shows a loss as a saving, to the learner and to the supervisor alike. In 0.3.0 a site was refused only if it opposed signs that its release
carried, so absent signs counted as agreement: in a fleet of two, under an earlier version, and after a restore of the site. One such plant adopted with an estimated saving
of 2.7%, and lost 2.7%.

## The design

The merge votes on each action's sign (`crates/site-policy/src/clearance.rs`). With three voters, the ledger stores the result in the judgement of each site that the merge used and did not
flag. The lease carries the judgements, and each derivation compares the present log's effects with those signs. `meter_verified` replaces all of it.

| Choice | Alternative, and why not |
|---|---|
| The judgement holds the fleet's signs | The site's own judged signs: a plant near its optimum would lose its clearance at each change of sign, and the site would have to record its uploads |
| The site must have been merged | The fleet's signs alone would clear a new plant at once, but its units and its upload would be unchecked |
| The signs are in the ledger | In the model, they reach a site only with a release, so a pilot plant's signs outlast any number of held runs |
| Flagged sites complete the three voters only if the other two agree | Counting them always clears a reversed meter in a tie. Never counting them stops two honest plants because a third is faulty |
| An action with fewer than three voters has no sign | Its only voter could outweigh the other actions, and clear itself |
| A run's last round waits for a third working site | A fleet of three has a quorum of two. Under load, a run of three rounds merged all three in none of them |
| The upgrade keeps a clearance for the installed policy, until the next merge | Otherwise every plant stops for a night |

## What it costs

`local` with 8 rounds on generated fleets left no site uncleared for lack of voters: three field fleets of 3 plants, two of 8, one standard fleet of 8 and one of 8 buildings.
Two of the standard plants and two of the buildings, all with correct meters, opposed the majority. 0.3.0 did not adopt at such a plant either, but let its trial use offsets.

## Limits

- Among four or more voters without a 60% majority, no site is opposed. A fleet near its optimum votes like that, and so does one in which half of the meters are reversed.
- A site whose uploads are always too late is never judged, and needs `meter_verified`. Judging late uploads would not help the slowest, which abandon theirs.
- The task's hash omits the reward's column. After a rollback to a column with the opposite sign, every site is opposed until the next run.
