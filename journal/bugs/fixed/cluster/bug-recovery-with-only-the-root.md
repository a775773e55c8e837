# `recover` with only `root` did not refuse a working cluster

**Found by** an independent tester.

**Cause.** Only the directory `authority` could issue the certificate for the status request.

**Fix.** The root signs that certificate itself, and the nodes accept it like one of their current authority. That also covers an outdated `authority`, whose certificate the nodes refused.

**Rejected.** A refusal whenever a replica's port accepts a connection, which a proxy in front of a dead replica does too. For the same reason, the request is now repeated only if a node has answered.
Before, each recovery behind a proxy waited 10 s, which with the copies of its models exceeded the fault test's 30 s under load.

**Test.** `test_recovery_with_only_the_root_refuses_a_working_cluster`.
