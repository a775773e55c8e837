# A burst of uploads took 1.5 GB beside a dead replica (K36, not reproduced)

Found by a tester of release 0.2.0, on separate machines.

**Symptom.** With one replica down, 120 uploads of 20 MB took 1.5 GB on the others, against a target of 1 GB. [upload-path.md](upload-path.md) has no
diagnosis.

**Attempt to reproduce it.** With one of three replicas killed, the example `load` sent 90 such uploads at once. All processes shared four cores. The
round was published, and the two replicas peaked at 298 and 275 MB, in one run. That is a smaller burst on loopback, and release 0.2.0 gave no result
with this generator, so it does not show that the cause is gone.

**Test.** None, since nothing fails, and a burst writes 4.8 GB.
