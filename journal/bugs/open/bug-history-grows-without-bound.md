# Some costs grow with the history, or while a replica is down

**Known issue (stalls and crashes).** The ledger grows by 163 bytes for each upload while a replica is down, until it returns or `nodes remove` drops it. A new replica copies every model before it votes,
a new site downloads every decision, and at 15,000 sites a third of the `status` commands took over 1 s.

**Found by** the developers, in [a year's benchmark](../../decisions/cluster/long-history.md). The code of each part is unchanged, and the figures were not measured again.

| Part | Cause | Option, not built |
|---|---|---|
| The ledger | A round moves to a history file only with a copy on every voter, since `recover` may have only one disk | Move with a majority, and have `recover` name the files that its disks lack |
| A new replica | A promotion waits for every model | Wait only until a majority has each, as for history files |
| A new site | Any one site can return the whole chain in a recovery | Begin at the last backup, which the cluster does not know |
| `status` | It reads 1,000 sites a request, each behind a read barrier. This is not profiled | One request for all sites |

**Expected failure.** `round_moves_while_one_of_three_voters_is_down`, for the first part.
