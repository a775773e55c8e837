# One night could reverse a policy that saves

**Found by** a developer, through a failure of `test_a_trial_turns_insufficient_evidence_into_adoption_and_a_measured_saving`.

**Symptom.** Two plants whose scripts never vary; one runs a trial, with a night of four rounds every six days. After two good nights
the policy lowered the supply by 8 K. A later night's policy raised it by up to 7 K on some rows, and the plant saved nothing until the next
night. The month's saving fell by about a third, and the trial test's limit held in only 17 of 18 runs.

**Wrong guesses.** The test began to fail with the privacy fix of the state summaries, but three variants of them each had one reversal in six
seeds, and mean savings of 2,194 to 2,224. The fleet check was not at fault either: the released shared policy lowered the supply.

**Cause.** The site's own adaptation. Once its policy passed a constraint, the penalty's gradient was up to 500 times the reward's. The critic is
scaled by its targets, so its errors elsewhere grew to ten times the true gradient. A step is normalized by the gradient's own magnitude, so
an error of either sign got a step of up to 16 K. The merge damps its step by the spread between sites, but at a plant that measures every
constraint, the site's step had no term for the critic's error.

**Fix.** The step's damping includes the critic's dispersion at the state.

The options ran on the log of the failing night with 10 seeds, and on the log of the trial's first six days with 5. Cells are mean offsets in K; the constraint is at -12.

| Option | Failing night | After six days |
|---|---|---|
| None | -11.2 to +2.1 | -7.3 to -6.3 |
| Damping by 0.4 of the dispersion | -10.7 to -9.7 | |
| **Damping by the dispersion (chosen)** | -10.6 to -10.4 | -6.7 to -5.7 |
| Steps of at most one logged standard deviation | -10.7 to -10.4 | -2.2 to -2.1 |
| A line search on the model's return | -10.0 to -9.4 | -7.3 to -5.1 |

**Result.** The failing seed saves 2,480 instead of 1,561. On the new seeds 7300 to 7305 no night reverses the policy, the savings are 2,338 to 2,566,
and the interval's lower end is at least 0.91 of the truth, against the test's limit of 0.8.

**Tests.** `a_site_policy_that_reaches_a_constraint_keeps_its_saving` and `test_no_night_reverses_a_policy_that_saves`.

**Cost.** The proposal after six days is about 0.5 K shorter. The trial test has two plants since a fix of the savings estimate; it had three.
