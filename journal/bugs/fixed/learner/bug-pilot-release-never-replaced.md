# A pilot's release stayed after the fleet had grown

Case: `pilot-release-never-replaced`. **Found by** a tester of the night's result.

**How it showed.** Two plants ran the first night, and six joined. The pilot's release stayed, and saved 1.7% instead of 11%.

**Cause.** Two sites give a version no fleet effects, so sites got almost no limits from it. The fleet check scored it with the limits of the latest version.

**Fix.** The check counts the limits that a version's own effects lack. See [the decision](../../../decisions/learner/releases-across-nights.md).

**Tests.** `missing_limits_are_those_that_the_critic_lacks_under_a_version`, `test_whole_fleet_replaces_a_pilots_release_that_has_no_limits`.
