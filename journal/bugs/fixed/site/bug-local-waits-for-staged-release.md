# `local` waited for sites that get no candidate

Case: `local-waits-for-staged-release`. **Found by** a tester of the operator's tools, in 0.4.0.

**Symptom.** Each night with staged releases hung for 600 s after its last round.

**Cause.** It waited until every site had the last release. It also expected a pilot's heartbeat to lack the candidate's usage, which the agent adds within 5 s.

**Fix.** A site that is no pilot must have only the fleet's release, and the expected heartbeat keeps that usage.

**Test.** `test_night_with_a_staged_release_waits_only_for_the_pilots` and `prediction_keeps_a_pilots_usage`.
