# Unknown steps in a minority of the policy's blocks give a false saving (open)

**Known issue (wrong rows or no advice).** `savings` withholds its figure only if unknown steps affect most of the policy's blocks. With two costly hours without
a reward in every fifth block, it reported +7.3% (6.4 to 9.3) for a true loss of 5.8% in 60 days. The supervisor's allowance of 5% admits those gaps.

Found by a tester of [the baseline blocks](../../decisions/supervisor/baseline-blocks.md), with and without a trial. Whole blocks without a reward, one
in 25, gave +7.3% for a loss of 6.7%.

**Cause.** `check_unknown_steps` objects only at a rank score of 3.5. About 20 baseline blocks without a gap cannot reach it against a fifth of the
policy's blocks. The test asks whether a difference is proven, but the promise is that none *could* explain the saving.

**Best repair.** Report the cost per unknown step at which the saving would vanish, and withhold the figure if that is a small multiple of the usual cost.

**Expected failure.** `test_savings_reports_no_saving_for_a_loss_in_rare_unknown_steps`.
