# Two tasks passed the leadership back and forth until a run failed

Case: `leadership-alternates-between-tasks`. **Found by** a tester of the core of 0.4.0.

**Symptom.** Replicas a and b each lacked one task's simulator. They exchanged the leadership three times, and the slower c, which had both, was never tried.

**Cause.** The successor was always the first replica that passed the failing task's check.

**Fix.** A node prefers a replica to which it has not passed the leadership in this round.

**Test.** `slower_replica_is_preferred_to_one_that_has_returned_the_leadership`.

**Cost.** A repeated transfer waits for the slower checks.
