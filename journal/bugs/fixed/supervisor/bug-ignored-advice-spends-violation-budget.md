# Ignored advice spends the violation budget

**Found by** a tester of the plant's side. Release 0.2.0 had no such budget.

**Symptom.** For 25 days in advice mode, the operators kept their own setpoints, and their controller violated a constraint for 30 minutes a day, more than in the log.
Control mode then gave no setpoint in its first 288 steps: "the violation budget is spent". After the same days in shadow mode, it acted in all of them.

**Cause.** On an advised step, `OffsetTracker::observe_setpoints` takes the setpoint in force less the baseline for the advised offset. The operators' ordinary variation
exceeds `RESPONSIBLE_OFFSET`, so their violations are charged to the policy. Those of steady operators are [charged provisionally](bug-small-offsets-exceed-violation-budget.md),
and refunded when they recur in a pause.

**Attempts.** The table has the fraction of the budget that ten such days spend at the Rust test plant, from one seed. Its operators vary the supply by up to 4 K each hour.
Each cell is without a trial / in a trial.

| What is charged | Never followed | Followed in half of the 8-hour shifts | Always followed |
|---|---|---|---|
| The offset in force, as now | 0.51 / 0.57 | 0.57 / 0.43 | 0.69 / 0.52 |
| Nothing unless the day's average [tracks the advice](bug-unfollowed-advice.md) | 0.00 / 0.00 | 0.55 / 0.05 | 0.69 / 0.52 |
| The same, and also each step within a quarter of the advised offset | 0.22 / 0.05 | 0.57 / 0.34 | 0.69 / 0.52 |
| The offset in force, clamped between 0 and the advised one | 0.56 / 0.32 | 0.69 / 0.34 | 0.69 / 0.52 |

None was kept. The first removes the symptom, but a trial that is followed half of the time then spends almost nothing, so the budget would not bound its harm. The other two
still charge ignored advice. A cautious offset lies within the operators' own variation, so one step cannot show whether they followed it. Today's error withholds advice, which is the safe side.

**Best repair.** Estimate the followed fraction over several days, from the correlation of the setpoints' changes with those of the advice, and refund charges in that proportion. It is untried.

**Expected failure.** `violations_under_ignored_advice_do_not_spend_the_budget`.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. Whether advice is followed cannot be inferred, so the plant states it: with shadow mode, now also
`advise --live --shadow`, or with `control.enable`. Test: `shadow_mode_makes_the_same_decisions_and_spends_nothing`. Advice that is declared to be in force stays charged.
