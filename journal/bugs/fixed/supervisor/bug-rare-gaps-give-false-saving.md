# Unknown steps in a minority of the policy's blocks gave a false saving

**Symptom.** With two costly hours without a reward in every fifth block, `savings` reported +7.3% (6.4 to 9.3) for a true loss of 5.8%. Its rank test asked whether a difference was proven, and 20 baseline blocks cannot prove one that rare.

**Fix.** `check_rare_gaps` reverses the burden. It takes the policy's gaps beyond the own controller's rate plus two standard errors, in the baseline blocks or outside the trial. It withholds the figure if five times the usual cost in them would cancel the saving. The two longest gaps and any over six blocks are excused, since one outage of a weekend would otherwise withhold the figure for months. A limit of two blocks missed a gap of 22 hours every nine days. Rarer and costlier gaps can still hide a loss.

**Tests.** `test_savings_reports_no_saving_for_a_loss_in_rare_unknown_steps`.
