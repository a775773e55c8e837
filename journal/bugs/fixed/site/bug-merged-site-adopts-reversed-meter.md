# A site that a merge has used can adopt a policy on a reversed meter

**Fixed** by the [clearance](../../../decisions/site/clearance.md), which a merge of two sites does not give. The tests are `test_fleet_of_two_adopts_only_with_a_verified_meter`,
`test_merge_of_two_sites_clears_no_reversed_meter_and_keeps_a_clearance` and `test_clearance_covers_only_the_effects_that_agree_with_its_merge`. The rest of this entry describes release 0.3.0.

**Found by** the tester of the [effect signs](bug-late-site-adopts-reversed-meter.md). 7b0d684 adopts in all three cases too.

| Case | Trigger | 0.2.0 | Now |
|---|---|---|---|
| `later` | The log is reversed after the site's last merge. It adopts with an estimated gain of 9.9% | Refuses, for an uncertain gain | Refuses |
| `pair` | A merge of two sites ends an earlier refusal | Adopts | Refuses |
| `outage` | One honest site of three misses the run | Adopts | Refuses, if an earlier version of the task merged three sites |

**Causes.** The derivation skipped the release's signs after any merge at least as recent, whichever log that merge had seen. A merge of two opposed sites is a tie, which
cleared both and published no sign. And for a site that only refused candidates had used, `diagnosis_version` was the latest version, so no later release's signs applied.

**Fixes.**

- The agent records each upload's effects in `uploaded-effects.json`, and the site view names the judged upload (`diagnosis_round`). The release's signs always apply, unless they
  oppose that upload. Then its own signs replace them, so a cleared plant keeps adopting until its effects change sign.
- The model's header keeps the signs of the last merge with three voters (`majority_effect_signs`). They cast the votes that a smaller merge lacks. Two sites that agree
  outvote them, and a pilot plant's sign decides no tie.
- `diagnosis_version` comes from the site's last upload that a candidate used: that version, or the parent of a refused one.

No ledger command changes. The new fields are optional. An upload of an earlier agent counts as trained on the current log, and a version of an earlier build has no majority.

**Cost.** One small durable write for each run at a site, and up to 256 ledger reads for each poll (usually one or two). After 256 unused uploads in a row, the release's signs
apply again. A plant that a majority opposed stays opposed if the fleet shrinks to it alone, or to it and one plant of that majority, until the task changes.
An honest plant whose mean effect changes sign between two merges counts as opposed from its next derivation, and no longer only from the next merge.

**Tests.** `test_merged_site_with_a_reversed_meter_adopts_no_release[True]`, `test_merge_of_two_sites_keeps_the_refusal_of_a_reversed_meter`,
`last_merge_with_three_voters_casts_the_missing_votes`, `later_merge_clears_only_the_effects_that_it_has_judged` and
`diagnosis_version_advances_only_with_a_candidate_that_used_the_site`.

**Still open: `outage` before any version has merged three sites.** That is the [fleet of two](bug-wrong-meter-in-a-fleet-of-two.md). Its two logs equal those of two honest plants on
opposite sides of an optimum, so a rule that refuses the reversed meter refuses those too. Refusing both while a third site is absent was rejected, since enrolling a third
plant would stop two that adopt. The expected failure is `test_merged_site_with_a_reversed_meter_adopts_no_release[False]`.

**Still open: [a restored backup from before the site's first upload](bug-site-restore-uses-stale-uploaded-effects.md).** The current log then counts as the judged one.
