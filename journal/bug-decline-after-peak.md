# A run's policy declines after its peak (open)

Covers J7. **Found by** reading the journal of release 0.2.0, where 21 of 107 runs ended over 5 points below their peak.

**Symptom.** `compare --form hard --sites 12 --scale 0.1 --no-check --seed 0` scores 49 after ten rounds and -174 after 30, with 45 times the best
operator's unmet demand. Seed 3 falls from 38 to 32. Seeds 0 to 3 end at -174, 22, 44 and 32; with 0.2.0 they end at -51, -13, -9 and -8.
A reference check releases the best version that it has scored, so this decides the result only where the check cannot see the decline.

**Cause.** Not established. [learner-bias.md](learner-bias.md) found that all sites' gradients share a bias toward the cliff on `district`, which
no bound from their spread can see. That was not measured on `hard`.

`standard` shows it too. With 12 sites and poor ones that have the largest logs, seed 8113 peaks at 11 and ends at 1, with nine times the best operator's unmet demand.
Without that quarter's logs it falls from 14 to -10, and with average operators there it ends at 30.

**Attempts.** A clipped mean instead of the median made both seeds worse: -253 and 2. A [veto without the most relevant quarter](bug-quarter-errs-near-the-policy.md)
took seed 0 to 19, still 26 below its peak, and seed 1 from 22 to 11. It also cost other clean fleets up to 27 points.

**Test.** `policy_keeps_its_peak_score_without_a_check` is an expected failure.
