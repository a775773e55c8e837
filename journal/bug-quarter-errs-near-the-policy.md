# A quarter that errs only near the policy leads it (X2, open)

Found by [a reader of the documents](bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** Three of 12 test plants run closest to the optimum, and their rewards put it 12 K too low. None is flagged, and the policy costs 47,
against 16 for the best honest operator.

**Cause.** Trust comes from agreement at the logged actions, and beyond the optimum only the faulty sites have data. [No rule that looks at one state
at a time](trust-and-constants.md) tolerated that.

**Expected failure.** `a_quarter_that_errs_only_near_the_policy_leaves_it_above_the_honest_operators`.
