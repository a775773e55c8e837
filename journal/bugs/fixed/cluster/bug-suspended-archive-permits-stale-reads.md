# Disks from a suspension of the archive answered stale reads

**Found by** a [tester of the archive](../../../measurements/promise-check-of-the-archive.md), and first recorded as a limit.

**Symptom.** Replicas returned with disks or memory from a time when the archive was behind. They answered reads until their leader had listed the archive.

**Cause.** No read consulted a suspended archive.

**Fix.** The leader compares a suspended archive's head with its log every second. A read needs a comparison from the last 8 s without a contradiction. An archive that is silent for 3 s contradicts nothing.

**Test.** `disks_from_a_suspension_answer_no_stale_read`.

**Cost.** Beside a hung archive, a new leader's first reads wait 3 s.
