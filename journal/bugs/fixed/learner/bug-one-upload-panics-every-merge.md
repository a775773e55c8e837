# One upload panics every merge

Case `one-upload-panics-every-merge`, found by a tester of release 0.2.0.

- **Symptom:** while the policy was untrained, one site's finite policy weights, multiplied by 1e30, made every round end
  as `merge_failed`. Nothing named the site.
- **Cause:** scoring checked the policy's parameters but not its outputs. NaN actions became the median at some states,
  and `clamp` panicked on its NaN bounds.
- **Wrong guess:** that 0.3.0 had fixed it, since the case passed. The capped median only outvoted the site: the upload
  was still merged with its NaN actions.
- **Fix:** `evaluate_upload` rejects such an upload as `non_finite`.
- **Test:** `scoring_refuses_a_first_policy_whose_actions_overflow`.
- **Cost:** none.
