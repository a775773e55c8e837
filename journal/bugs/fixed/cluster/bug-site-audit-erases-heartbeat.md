# A site's `audit` replaced its heartbeat with an empty one

**Found by** a tester of the unreleased 0.3.0: `site-audit-erases-heartbeat`. 0.2.0 has it too.

**Symptom.** After an audit at a plant whose agent was down, `status` no longer said that it ran a withdrawn release, and it counted as connected.

**Cause.** `audit` and `enrol` read the cluster's state with a poll, and every poll was recorded as a heartbeat.

**Fix.** Those commands set `is_from_command`, and the node records no heartbeat for such a poll. An empty `health` cannot serve as the sign,
since other clients of the API may send none.

**Test.** `test_status_names_a_plant_exactly_while_it_runs_an_undone_release`.

**Cost.** One optional field. An `audit` of 0.2.0 still replaces the heartbeat.
