# Two tests of `local` expected a slow site in every round

**Found by** the developer of the learner, under CPU load.

**Symptom.** `test_site_without_a_required_constant_does_not_stop_the_other_sites` expected four uploads in each version, and one had three.

**Cause.** The test was wrong. With one of five sites unusable, three are a quorum, and a round may end without a slow fourth.
`test_bad_log_is_reported_and_does_not_stop_the_other_sites` had the same assertion.

**Fix.** Both make two sites unusable, so the quorum needs each of the others. They still require every usable site in every version, and now check both reports.

**Cost.** None.
