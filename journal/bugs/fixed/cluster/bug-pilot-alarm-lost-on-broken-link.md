# One broken link hid a pilot's alarm from the leader

Case: `pilot-alarm-lost-on-broken-link`. Case: `promotion-despite-acknowledged-alarm`. **Found by** a tester of the cluster's core, and by one of the clients' histories.

**Symptom.** A follower answered polls with an alarm, and the leader, which could not reach its API port, promoted the candidate.

**Cause.** An alarm existed only in that follower's memory, and the leader accepted a pilot's heartbeat for 60 s.

**Fix.** The node that receives an alarm commits the rollback before it answers. A promotion needs a heartbeat of every active pilot from after the quorum's period ended. That time follows from the heartbeats, so a new leader needs no state. Relaying heartbeats through a third node was rejected: two broken links or a crash would still lose the alarm.

**Test.** `test_alarm_is_committed_before_its_poll_is_answered`, `promotion_needs_a_quorum_in_control_and_a_clean_report_of_every_pilot`.

**Cost.** A promotion can wait for one more poll of each pilot.
