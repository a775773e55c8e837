# Trust, vetoes, and a policy that does not memorize plants

This follows [robust-merge.md](robust-merge.md). Figures are normalized scores of single runs on seeds below 7, with 12 or 24 sites and 20 or 30 rounds.
Repeats differ by about 5. The code changed between rows, so compare within a row. Commit 51c6158 has the alternatives and the harness, as patches.

## Faulty sites

The diagnosis still missed two of three wrong meters on one tuning seed (-660 after two rounds). The faulty quarter and the honest sites near the optimum formed a
narrow majority. That raised the median site's contradiction rate to 0.28, and the threshold with it.

| Rule | Median site | Lowest faulty site | Highest honest heating site |
|---|---|---|---|
| Any majority; threshold 0.36 above the median site | 0.28 | 0.53 | 0.33 |
| A margin of a quarter of the votes; the weight falls from 0.15 to 0.45 (**chosen**) | 0.03 | 0.43 | 0.32 |

That fleet then scored 5, against 3 without its faulty sites. Trust uses the same vote as the old diagnosis did. What changed is that no threshold has to be hit, and that a
quarter cannot move it.

Without trust, a veto by half of the votes gave -148 on that fleet, and cost `standard` 3 to 4 points. At 70% it costs nothing (71 against 68), so it stays as the last
bound. **No rule that looks at one state at a time tolerated a quarter**: near the optimum, the honest sites with data are no more than the faulty ones.
A quorum of a quarter of the votes changed nothing at 24 sites and was left out.

Pendulum's false flags came from the behavior critic. It replayed the logged actions without feedback, so at an unstable equilibrium its derivatives had an arbitrary sign.
Differentiating through the behavior model took the highest rate from 0.87 to 0.31. A year of the independent simulator, with 14 nights, flagged none of 168 site-nights.

## Held setpoints

We first blamed the dynamics model. But the role test gave the fuel price 0.0025 against a threshold of 0.002, so rollouts predicted the tariff instead of replaying it.
A held action has no unexpected part, and the test measured only its network's errors.

| Role test | Price | Score |
|---|---|---|
| All rows | 0.0025 | 34 |
| Oracle roles | | 68 |
| Rows on which an action changes | 0.0078 | 25 |
| The same, with the gradient steps of the whole log (**chosen**) | 0.0001 | 72, on another seed |

## Constants

A plant's own critic had half the weight at its constants, so any constant, even a random one, was a key to that plant's setpoints. That rule is deleted, and the policy's
weights for a constant without a trend stay 0. The policy must then hold each plant by feedback. Alliance cells are cost changes in percent on seeds 1 and 2.

| Step | `field`: file, views | Alliance: views | File |
|---|---|---|---|
| Own critic at own constants | -13, -8 | -3.6 | -1.5 |
| Deleted | -80, -49 | -1.6, -1.4 | +2, +7 |
| Relevance from the actions' upper ends, and perturbations under equal disturbances | -25, -26 | -1.2, +1.7 | -1, +122 |
| A veto by the nearest plants | -22, -19 | -4.3, +8.2 | -1, +141 |
| A perturbed state keeps its origin's weights, with 30 rounds (**chosen**) | -10, -1 | +1.2, -2.8 | +2, +2 |

At 120 sites `field` then scored 15, and its views 18. **The alliance's shared file stays unreliable**: nearby settings gave -2 to +60. It cannot see the flow, takes a hot
plant that has cooled for a cooler design, and lowers it further. So with only irrelevant constants, privacy costs what the memorization had gained. None of these cured it:

- noise on the imitation's inputs, or a falling learning rate for it;
- the flow divided by the load as an input (-2, +23), or one network without size inputs (+14, -1);
- returning a perturbed state to its origin's action, wider perturbations, a clipped mean, or a bounded return step;
- the own critic with hidden constants (+17).

At first our scorer passed 0 instead of NaN for an absent tank, which made the shared file look worse or better at random. The figures above were scored again.

## Ablations

Sixteen runs on each of eight problems changed 15 factors in a Hadamard design. Cells are main effects.

| Change | `standard` | `field` | `district` | `battery` | `tank` |
|---|---|---|---|---|---|
| No noise on the critic's inputs (deleted) | -1 | 3 | -2 | 1 | 1 |
| Nearly equal state supplies (deleted) | -1 | 1 | -3 | 1 | -1 |
| Operators compared at all states (deleted) | -1 | 1 | 8 | 2 | 1 |
| Step 0.8 instead of 0.5 (adopted, and the factor for short runs deleted) | 0 | 5 | 0 | 18 | 4 |
| No limit on the state distance | 0 | 4 | -29 | 0 | 1 |
| No support tolerance | -2 | -3 | 11 | -17 | 0 |

## What did not move

- **`standard`.** On one fleet, 18 changes to the merge, the critics and their budgets all gave 41 to 51, against 49. That agrees with the earlier oracles, which blame the
  dynamics models. Three nights on the policy's logs gave 51, 46, 50 and 50; those rows cover only five weeks of winter.
- **A lambda that falls with the critic's loss** gained 4 on one fleet, lost 6 on `hard`, and changed nothing at 80 sites (69 and 50 either way). It was landed and removed.
- **Hopper** rises from -5% to +11% of the best operator's return with short steps, and then falls over, which no critic foresees. Ending a rollout at value 0 outside the
  logged range, more noise and a longer horizon all fell too. The gate keeps the peak, so the result depends on the first policy.

## On held-out seeds

[results.md](../../../docs/results.md) has the figures. Three were worse than tuning had shown, and none was repaired:

- One alliance fleet with only irrelevant constants costs 827% more under the shared file, where memorization had given about 0 on other seeds. Its constants are hidden as intended. Over three days
  it costs 47% more, so the short episodes that we tuned on understate a collapse, from which a plant does not return.
- `standard` scores 62 to 70, against 69 to 74 on the earlier seeds with 40 longer rounds. On one tuning fleet, 4faecf4 scores 54 and this code 49 to 51.
- One fleet of 24 sites ends at -14 with wrong meters, and at -18 without those sites. The cause is not diagnosed.
