# A replica on a slow link never caught up

Case: `slow-link-replica-never-catches-up`. **Found by** a tester who checked the record of requests under faults.

**Symptom.** After 100 missed rounds, a link of 1 Mbit/s carried the same batch again and again. With a second replica down, nothing committed.

**Cause.** An append of up to 1 MiB had a timeout of 5 s, and its retry began again.

**Fix.** A batch follows the follower's bandwidth, from 16 KiB to 1 MiB. A large request times out only 10 s after its peer last acknowledged a part of it. See [the decision](../../../decisions/cluster/liveness-and-leadership.md).

**Test.** `batch_follows_the_bandwidth_and_not_the_latency` and `request_times_out_only_after_its_transfer_has_stopped`.

**Cost.** A follower that is far behind needs six round trips to reach the full batch size. A single entry must still arrive within 30 to 60 s.
