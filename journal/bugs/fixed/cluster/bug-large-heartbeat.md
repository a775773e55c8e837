# One large heartbeat broke the replicas' pings

Case: `large-heartbeat-breaks-pings`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** On links of 20 Mbit/s, one poll with 1.9 MB in `violation_rises` caused lasting alerts and elections, also after the
site's revocation.

**Cause.** Pings forward heartbeats, and that list was the one field without a bound.

**Fix.** A replica keeps 32 entries, with 128 bytes of each name.

**Test.** `forwarded_heartbeat_has_a_bounded_size`.

**Cost.** None for a task with up to 32 constraints.
