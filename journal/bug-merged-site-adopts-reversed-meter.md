# A site that a merge has used can adopt a policy on a reversed meter (open)

**Found by** the tester of the [effect signs](bug-late-site-adopts-reversed-meter.md). 7b0d684 adopts in all three cases too.

| Case | Trigger | 0.2.0 |
|---|---|---|
| `later` | The log is reversed after the site's last merge. It adopts with an estimated gain of 9.9% | Refuses, for an uncertain gain |
| `pair` | A merge of two sites ends an earlier refusal | Adopts |
| `outage` | One honest site of three misses the run | Adopts |

**Cause.** `diagnosis_version` counts any merge as a judgement, and the derivation then skips the release's signs. A merge of fewer than three voters judges nobody. The
cause of `outage` was not traced; such a merge probably publishes no signs either.

**Fix left to try.** Advance `diagnosis_version` only for a merge that had enough voters, keep the earlier signs otherwise, and apply the signs if the site's own have changed
since that merge. No fix was attempted.

**Expected failure.** `test_merged_site_with_a_reversed_meter_adopts_no_release`, for `outage` and `later`.
