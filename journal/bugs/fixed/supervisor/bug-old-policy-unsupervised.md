# A policy of 0.2.0 acted unsupervised, or was misreported

Cases: `old-policy-runs-unsupervised`, `upgrade-reports-disabled-policy-as-adopted`. **Found by** a tester of the unreleased
0.3.0.

**How it showed.** Such a file acted on 90 of 90 steps at three times the cost. A held one from a trial stopped acting, but was
reported as adopted.

**Cause.** A missing calibration became an empty one. The status read only the old `release.json`.

**Fix.** Live advice is declined without a calibration. Under a hold, the agent writes that of the latest policy beside the
unchanged file. The status takes the file's verdict if the record has none.

**Test.** `a_policy_without_a_calibration_acts_only_with_that_of_a_newer_one`,
`held_policy_of_release_0_2_0_reports_its_files_verdict_and_gets_a_calibration`.

**Cost.** After the upgrade, the own controller acts until the agent's first derivation. A copied file of 0.2.0 gives no live
advice.
