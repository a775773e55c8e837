# What limits the closed loop

After [the supervisor](supervisor.md), the fleet realized 30 to 45% of the ceiling's saving, against a target of 70%, and "always the minimum" saved more than
the learned policy. Figures are cost changes in percent on seed 1 of the year benchmark, for field / independent / alliance / pandapipes, with a night every 28
days. Each is one run, and runs that differ only slightly scatter by about 0.3. Commit 6ee228c has the rejected variants.

## The oracle

We replaced the proposal by the ceiling controller's action in the same weather, and kept the supervisor.

| Proposal | Cost | Share of the ceiling |
|---|---|---|
| Learned | -5.1 / -6.1 / -4.6 / -4.8 | 29 / 43 / 47 / 44% |
| The ceiling's | -6.0 / -7.5 / -5.0 / -6.2 | 34 / 53 / 50 / 57% |
| Always the minimum | -4.7 / -7.1 / -3.4 / -5.1 | 26 / 50 / 35 / 47% |

So we had blamed the learner too much. With that supervisor, **even the ceiling's actions reach neither 70% nor 1.5 times the minimum's saving**. Baseline blocks take a tenth of the
time, and stuck sensors and meters 9 to 15% at a third of the plants. A quarter of the plants lack a sensor, and realize about a tenth. The minimum does well because the
optimum of most plants lies on a constraint, which the barrier finds by itself.

## The supervisor

Replays with the oracle's proposals. Rows add up.

| Change | Cost | Kept |
|---|---|---|
| States that a trial has reached stay familiar | -6.0 / -7.5 / -5.8 / -6.2 | Yes. A tank that the policy had filled was declined for weeks |
| Warn on the loss itself, not on its rise over the day's level | -6.3 / -7.7 / -6.0 / -6.5 | No: a cliff in the reward cost 44% more shortfall |
| Growth in proportion to the offset, and resuming after 8 hours | -6.4 / -8.0 / -6.1 / -6.7 | No: the test of a slow margin had 32 violations |
| The barrier ignores weak responses | -6.4 / -8.0 / -6.1 / -6.7 | No gain |
| The barrier may pass the own controller's setpoint | -6.4 / -8.0 / -6.1 / -7.1 | Yes |
| A smaller violation budget with a faster growing buffer | -6.2 / -7.8 / -6.1 / not run | No |

- Thinner buffers gained 0.2 on field and lost 1.1 on pandapipes, where the violation budget then ran out.
- Slowing the growth as that budget is spent gave pandapipes -6.0 instead of -5.1, and cut its violations from 0.21 to 0.12 points. A rule against small lasting losses changed with it.
- One budget for all constraints paused a plant for 57% of the year, because each could overspend it in a cold spell. Charging now stops at 103%.
- [Soft sensors](soft-sensors.md) about doubled the saving of field and alliance plants that lack a sensor, from a small base.

### Hostile policies

Every fortnight with a large loss under "always the maximum" had one of two causes. Either the reference's bias had swung by 10 to 35% of the cost, or the night's gradient had the wrong
sign. Offline, the bias of one five-hour block predicted a field plant's next three days worse than no bias at all (errors of 5 to 18%, against 3 to 10%). Its memory
therefore went from 5 to 10 hours. Random projections cut the error at four plants with tanks from 7.4, 9.9, 1.3 and 1.7% to 3.8, 5.3, 0.5 and 1.4%. Lagged weather did
not help. At template plants the error stays at 7 to 19% whatever the features, because fuel quality drifts unseen.

We also tried a ratio test of measured against expected gain, shrinking without any gain, distrusting a recent rise of the bias, and the unreduced gradient. The last
three are kept. None bounded the worst fortnight, which stayed at 6 to 12%. **A loss of 3% in 14 days is below what these plants can measure.** Only a much smaller trust region would bound it.

One loss is not the supervisor's. Before a cold spell, the policy prevented the complaints to which a field operator reacts. That operator raised the curves later than in
the comparison, and the fortnight cost up to 16% more, mostly while the own controller acted.

## The site's model

Proposals lowered the supply too far, and often raised the pressure where 2 bar less was right. We first suspected the reward. Constant offsets in the simulators showed
that it agrees with the true cost, within 0.2 points for half a bar. Then we compared the model's mean pressure gradient with that truth at 12 plants, in percent of the cost per bar, where the truth is -1 to -8:

| Model | Mean error | States with the wrong sign |
|---|---|---|
| As it was | 3.4 | 25% |
| Linear only | 2.8 | 0% |
| A narrower network; an eighth of the steps | 1.4; 1.6 | 18%; 20% |
| Weight decay 0.1; 0.5; 2 | 2.0; 1.3; 1.5 | 21%; 14%; 7% |
| Stronger whitening; more weight on trial rows; a smaller ridge | 3.2; 3.2; 2.7 | |

The network fitted noise. The rest are closed loops of 84 days:

| Change | Cost |
|---|---|
| Start (the oracle gives -3.9 / -8.8 / -5.7 / -7.2) | -3.7 / -5.1 / -3.4 / -4.9 |
| A thirtieth of the constraint penalty | -3.4 / -5.1 / -3.2 / -5.4 |
| With a weaker anchor, less damping and a larger radius (**kept**, with the old penalty) | -3.6 / -5.7 / -3.8 / -5.2 |
| A later start, with pretrained models | -3.7 / -5.6 / -3.2 / -5.3 |
| Slower averages of the actions | -3.7 / -5.8 / -3.3 / -5.6 |
| Instead, weight decay 0.1 | -4.0 / -6.0 / -3.7 / -5.6 |
| 0.5 | -3.9 / -6.7 / -3.3 / -6.2 |
| 2 | -3.4 / -7.1 / -3.0 / -5.9 |

No fixed decay suits both noisy and clean rewards. The network leaves 80 to 95% of the regression's residuals unexplained at most template plants, and 2 to 50% elsewhere, so the
decay follows the cube of that fraction. Scaling it by the unexplained share of the whole reward broke a test task with a noisy, curved reward.

Much of that noise is a slow drift, which coincides with the policy's lasting offsets. Removing each day's mean residual gave -4.3 against -3.6 on independent, and -6.4 against -5.8 on
pandapipes (six plants, 112 days).

On six alliance plants over 168 days, noise of 0.5, 1 and 2 on the policy's sensors gave -4.7, -5.0 and -4.7. From 1, a lambda of 0.99 gave -5.1, as did whole rollouts in every round at about twice the time.

**A wrong guess: the fleet's gradient as a prior.** One plant needs months to identify the pressure's effect, so each version carried the fleet's median gradient, and sites
shifted their own toward it. That gave -3.4 / -6.0 / -3.6 / -4.9 against -3.7 / -6.2 / -3.7 / -5.7, and no gain after the weight decay either. The critic of the logged actions is short-sighted, so the
median mostly measures stored heat.

## Held-out seeds

Seeds 201 to 205 ran once at 689afaf, with default nights every 7 days; docs/trials.md has the table. The merge's last changes (320cbf8), a stricter gate (5bc6d82) and
the fix of measured savings came later. One fleet's last day reuses the policies of the week before.

| | field | independent | alliance | pandapipes |
|---|---|---|---|---|
| Share of the ceiling (second half); the target is 70% (80%) | 42% (48%) | 52% (56%) | 43% (49%) | 65% (64%) |
| Before these changes, and 85c7974, on seeds 101 to 105 with 14-day nights | 30%, 37% | 45%, 43% | 40%, 46% | 39%, 35% |
| Saving over that of the minimum; the target is 1.5 | 1.03 | 0.98 | 1.27 | 1.16 |
| Plants over a harm bound, of 60 (under the minimum) | 4 (8) | 5 (14) | 5 (30) | 4 (15) |

**The targets are missed.** In the second half, heat pumps realize 59%, stale plants 54%, tanks 50% and plants without a sensor 25%. Alliance's violations are
unmet demand that only the reward shows, and in summer it costs less than it saves. Under the minimum they rose by 4.7 points, against 2.0 on the earlier seeds and code.
Proposals still hardly use a tank. On `independent`, 1.7% of the site-nights without a meter, sensor, price or equipment fault were flagged, and 0.6% over all workloads.

Seed 201 over 112 days, with 12-round nights every 14 days, gives -2.7 / -7.8 / -3.4 / -5.6. Random critics give -1.0 / -3.6 / -1.0 / -1.9, so the critics matter. Plants that learn alone
get -2.1 / -8.2 / -3.0 / -6.1, so **federation hardly does**: the anchor is now too weak to carry the fleet's knowledge. In two of those fleets, the gate refused every round in 12 of the 96 single-plant nights.
