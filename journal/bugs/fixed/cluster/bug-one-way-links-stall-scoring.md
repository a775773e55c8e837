# Two replicas that could not call the others stalled rounds for 40 s

**Symptom.** The campaign `impaired_minority` published nothing within 60 s, in two of five runs of CI. The first was put down to the load. Two of five replicas
answered the others' API requests, but could send none.

**Cause.** A model or merge state is stored on three replicas. If neither of the two had it, each still accepted the leader's score requests, and then waited for its own
fetch to time out. The leader's pings succeeded, so it asked the next holder only after `HEDGE_DELAY`: 20 s for each.

**Fix.** A node that has not built the round's evaluation states refuses the request while it cannot reach the leader. The leader asks the next holder at once.

| Build | Waits for a new round's publication, under this fault | Of 37 s or more | Longest |
|---|---|---|---|
| Before | 30 | 10 | 57 s |
| After | 36 | 0 | 16 s |

**Rejected.** A shorter `HEDGE_DELAY` would score large uploads twice on busy nodes.

**Test.** `follower_without_api_links_sends_its_sites_away_and_refuses_to_score`. The fault `cut_api_links` with five replicas meets the case only in some runs. For the table, it was repeated for up to 12 publications.
