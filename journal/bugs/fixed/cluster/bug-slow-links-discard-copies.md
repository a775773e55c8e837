# On slow links between the replicas, a burst of large uploads was never acknowledged

Case `slow-replica-links-acknowledge-nothing`. **Found by** a tester of the core. 0.2.0 has it too.

**How it showed.** At 10 Mbit/s, none of 15 uploads of 17 MB was acknowledged in 300 s, although the links could have copied a quorum in 40 s.

**Cause.** A node copied 80 MB at once, and the hedge sent each upload to a second peer too. The copies shared the link, reached their fixed timeout
of 60 s together, and were discarded. With 80 connections, some starved until the TCP user timeout.

**Fix.** Copies and downloads fail only after 60 s without progress. A peer gets at most 8 large uploads at a time, and the others wait while any copy to
it progresses. Models do not wait. A repair request waits up to 600 s for a peer's download while that peer answers pings.

The hedge still starts by time. Tying it to progress would keep an upload on one slow link while another is fast.

| At 10 Mbit/s; the fix ran on an overloaded machine | Before | Quorum after |
|---|---|---|
| 15 uploads of 17 MB | none in 300 s | 155 and 110 s |
| 120 uploads of 2.1 MB | none in 200 s | 165 s |
| 24 agents with 17 MB each | none in 400 s | 145 s |

**Test.** `upload_is_acknowledged_although_its_copy_takes_over_a_minute`. The limit on concurrent copies needs traffic shaping, so only the case covers it.

**Cost.** On slow links, the hedge still doubles the traffic. The throughput of fast links with long round trips was not measured.
