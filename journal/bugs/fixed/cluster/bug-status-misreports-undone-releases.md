# `status` omitted a plant with a withdrawn policy, and named one with the released policy

**Found by** a tester of the unreleased 0.3.0: `status-misreports-undone-releases`.

**Symptom.** The warning about an offline plant with a withdrawn policy ended with the next release. A plant that held an
earlier rollback to the released version was reported as rolled back.

**Cause.** The report compared the installed number only with the current release.

**Fix.** The cluster's status carries the ranges of undone releases that the agents get. The earlier rule remains for nodes that omit them.

**Test:** `test_status_names_a_plant_exactly_while_it_runs_an_undone_release`.

**Cost.** Each status request reads all releases, as each poll does. The warning no longer tells a withdrawal from a rollback.
