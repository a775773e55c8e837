# A plant with a reversed meter adopts a release before its first merge

**Fixed** by the [clearance](../../../decisions/site/clearance.md), which a site lacks until a merge has used it. The tests are
`test_late_site_adopts_only_after_a_merge_and_not_with_a_reversed_meter` and `reversed_meter_is_refused_without_a_diagnosis_and_every_meter_without_a_clearance`. The rest of this entry describes release 0.3.0.

**Found by** the [second reader](../../../measurements/second-reading.md) of the changed tests, and reproduced by a developer. It is a regression from 0.2.0.

**Symptom.** Five honest plants train for a night of four rounds. A sixth then enrols. Its meter is reversed, and its supply is 6 to 9 K below
theirs. Each plant has 6,000 rows, and its true cost rises by 0.05 per kelvin. Replicas and agents are separate processes.

| Build and late plant | Before its first merge | After the next night |
|---|---|---|
| 0.3.0, reversed meter (3 of 3 runs) | Adopts, with an estimated saving of 6.0% (3.3 to 8.7). A replay raises the supply by 2.7 K on all rows, which **adds 8.0%** to the true cost | Vetoed as `reversed_effect` |
| 0.2.0, reversed meter (3 of 3) | Not adopted: the gain is too small or too uncertain | Not adopted (1 run) |
| 0.3.0, correct meter (1 run) | Not adopted | Not adopted |
| 0.3.0, reversed meter, at the fleet's highest supply (1 run) | Not adopted: the gain is too small or too uncertain | Vetoed |
| 0.2.0, the same (1 run) | Not adopted: the reward responds in the opposite way | The same |

So the harm needs a shared policy that points the way in which the wrong meter shows a saving. The supervisor reads the same meter, so by the code
it sees no loss. 0.2.0 was not safe either: on a task without declared roles, with four honest plants and minimal networks, its late plant adopted in the one run.

**Cause.** In 0.2.0 each version carried the [fleet's prior](../../../decisions/learner/own-log-policies.md), with which the derivation compared the plant's effects. Then only a
merge compared them (`EffectDirections`, in `crates/round/src/decision.rs`). The site view's `diagnosis` is `None` both for a site that a merge found
sound and for one that none has seen, and `Verdict::apply_diagnosis` accepts both. By the code, the same held for a site whose uploads miss
every round, and for a meter that is reversed after the site's last merge.

**Fix.** Each merge stores its `EffectDirections` in the model's header, as `effect_signs`. That is one sign per action, and discloses no plant's curves. Every derivation,
in the agent and in `local`, compares the plant's own effects with them, and applies `opposite_effect` as the merge does. An honest late plant still adopts at once.
The field is optional, so the format's version is unchanged. The first version of a changed task has no signs, since its reward may differ.

**Rejected.** A site view that says whether a merge has judged the site would delay each honest late plant by a night, and keep a site that always misses the rounds from adopting.

**Cost.** A late plant that is [beyond its optimum](bug-honest-plant-counts-as-opposed.md) counts as opposed at once, and no longer only from its first merge.

**Regression (`stale-signs-refuse-cleared-plant`).** A tester of this fix found it. One pilot plant trained the release, and three honest plants beyond its optimum joined.
A run merged and cleared them, but released nothing, so the release's signs kept refusing them. The site view now has `diagnosis_version`, the last version that merged the
site, and the signs apply only to a later release. A site that only refused candidates have used counts as judged too. `release.json` keeps the number for a start without the
cluster. The test is `test_later_merge_replaces_the_effect_signs_of_the_release`. Dropping the signs after any merge was rejected, since a site can miss all later rounds.
That let [a merged site adopt](bug-merged-site-adopts-reversed-meter.md) on a reversed meter.

**Still open.** Versions that earlier releases published have no signs, and are derived as before, so the check starts with the first release after the upgrade. Signs could be
decoded from the prior of 0.2.0. That is untried: 0.2.0 exempted a plant that had gone further than most, and such a plant would lose its policy in the upgrade.

**Tests.** `test_site_with_a_reversed_meter_adopts_no_release_before_its_first_merge`, which also enrols an honest plant, and `reversed_meter_is_refused_without_a_diagnosis`.
The expected failure is `reversed_meter_is_refused_under_a_version_without_effect_signs`.
