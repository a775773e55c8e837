# One noisy honest site beside a faulty quarter turns the shared range off (open)

**Found by** a tester of the [guard against wide explorers](bug-quarter-errs-near-the-policy.md).

**Symptom.** Three of 12 sites have `unmetered-shortfall --dominant-faults`, and one honest log has noise of 9 K and 0.25 in its setpoints. After 10 rounds under the
fleet check, `local` released policies that score -186 to 22 on six seeds; 0 is the best operator. The four below 0 score 22 to 32 without the noise, and 9 to 35
with half of it. After 30 rounds, five seeds score -24 to 25. `compare` scores -2,323 on seed 73000, and 9 without the noise.

**Cause** (from reading). `find_wide_minority` counts no site as wide once over a quarter would be, and the noisy log is the fourth of 12. That turns off the shared
range, and the lower limit of the dispute. With 2 faulty sites of 12, or 3 of 16, beside the noisy one, eight fleets score 15 to 50.

**Fix.** None was attempted.

**Expected failure.** `one_noisy_log_beside_a_faulty_quarter_leaves_the_release_above_the_best_operator`.
