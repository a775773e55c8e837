# A majority with little variation outvoted the dithering sites, and got them flagged

**Found by** a tester of the [limit on the typical variation](bug-offline-quarter-beside-poor-explorers.md), which made an older bug more common.

**Symptom.** Some honest plants dither. The others vary the action a third or a quarter as much, partly in reaction to a disturbance that is not logged. `local` under the fleet check
releases a shared policy that is worse than the operators, and flags the dithering plants. The site policies that were scored stay at about their operators' cost.

The table has the shared policy's cost in a synthetic task with one action, after 10 rounds on one seed. The operators cost 0.0425, and the optimum 0.0200.

| Dithering sites | Ratio of the variations | Before the limit | With the limit | Without it |
|---|---|---|---|---|
| 5 of 12 | 4 | 0.0203 | 0.0768, flagged | 0.0204 |
| 4 of 12 | 4 | 0.0205 | 0.0545 | 0.0206 |
| 3 of 9 | 4 | 0.0207 | Not run | 0.0211 |
| 5 of 12, and no reaction to the disturbance | 4 | 0.0203 | 0.0288 | 0.0204 |
| 5 of 12 | 3 | 0.0911, flagged | 0.0911, flagged | 0.0903, flagged |
| 3 of 12 | 4 | 0.0774, flagged | Not run | 0.0774, flagged |
| 1 of 12 | 4 | 0.0778, flagged | Not run | 0.0778, flagged |
| 2 of 6 | 4 | 0.0746, flagged | Not run | Not run |

On two `alliance` heating fleets with five dithering plants of 12, the limit lowered the score from 63 to 36 and from 59 to 37.

**Cause.** The disturbance biases the gradients of all sites with little variation alike. A site votes unless its variation is under about 30% of the typical one, so they are the
majority in the trust and in the median. The limit lowered the typical variation, which raised their identifiability from 0.33 to 0.92 at a ratio of 4.

**First fix.** The limit was undone, so the typical variation is the 70% quantile again. **Cost.** The bug that it had fixed is open again.

**Failed attempt.** Applying the limit only if at most a quarter of the round's sites, rounded up, exceed it repaired the first two rows. With 3 of 9, it flagged the dithering
sites, four rounds were refused, and the release cost 0.0296. By their variations, such sites cannot be told from three poor explorers of nine.

**Second attempt, in abb287a and undone.** A reaction biases a gradient by at most the reward's unexplained spread over the action's variation. So the variation that a vote needs depended on the site's own
effect relative to that spread: 60% of the typical variation far below it, and 15% far above it, instead of 30% everywhere. On `standard` that ratio is 2 to 10 at most sites.
Five dithering sites of 12 then won at a ratio of 3. Three of 12 were no longer flagged, but still lost. But the rule brought back
[a fixed bug](bug-noisy-site-disables-shared-range.md): that test's fleet scored -16 with it, and 6 without. Turning off the return to the logs (-17) or the dispute's
narrower range (-16) did not help, nor did choosing the wide minority by the earlier rule (-16).

**Fix.** The bound now acts only in a conflict. A site whose effect is below its reward's noise has no vote on an action if over a quarter of the roster finds the
opposite effect above the noise, with twice the variation. One of those sites is honest. No other fleet's votes change.

**Limit.** With at most a quarter of dithering sites, two histories give the same logs. In one, nine sites react to an unlogged disturbance, and three honest ones dither.
In the other, the nine sites' effect is real, and the three have reversed meters. The merge follows the nine, since the second is the fault that it must tolerate.
Keeping both fleets at their operators would let any wrong quarter that explores widely stop a fleet with noisy rewards.

**Tests.** `four_or_five_dithering_sites_of_twelve_outvote_confounded_sites_with_a_third_of_their_variation`, and two others with a quarter of the variation.
`three_dithering_sites_of_twelve_are_outvoted_like_reversed_meters` has the logs of the limit.
