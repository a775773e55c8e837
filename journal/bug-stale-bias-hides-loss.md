# The bias of an old cost reference hides losses under a new one

Found by the tester of the site's programs.

**Symptom.** `fuel_price` went from 40 to 56, and the policy derived with it arrived three days later. Advice that then burned 2% more fuel
lost 24.7% of the cost in 28 days, and was never paused.

**Cause.** The pause had taught the supervisor a bias of 0.26 for the new price. The new reference included that price, but the bias stayed.
Without a trial the own controller never acts again, so it was never measured again.

**Fix.** Each step stores its predicted reward, so the next one sees how far a new reference has moved. The bias moves toward that reference's
own, by at most the amount that keeps the expected reward. The same case loses 1.9%.

**Rejected.** Always keeping the expected reward is wrong if the price and the reference change together, and would then hide losses after a
fall. Always taking the reference's own bias discards a change that the log does not show yet.

**Cost.** A pause that is in progress when the reference arrives is refunded only as far as the bias was measured by then.

**Test.** `a_loss_is_detected_whenever_the_reference_for_a_new_price_arrives`.
