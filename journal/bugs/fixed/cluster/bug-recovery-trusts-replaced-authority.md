# A recovery accepted decisions that a replaced authority signed

**Found by** an independent tester. A thief ran copies of the replicas, made decisions there, and enrolled a site whose agent returned them. Its chain chose the release of a
recovery that followed `rotate-authority`, and revoked sites after a recovery and a rotation.

**Cause.** A recovery admitted any site certificate of an earlier authority, since its backup may lack enrolments. One stolen key could thus sign both the chain and its messenger.

**Fix.** Each node knows from `ca-history.pem` which authorities a rotation has followed, even if no cluster ever ran under that rotation. A certificate of such an authority counts
only if the ledger has its key, or if a site that counts has returned its enrolment.

**Rejected.** An option that declares a generation stolen, as first proposed. It would also discard the withdrawals of honest sites, and an operator could forget it.

**Tests.** The first two and the last of `tests/operations/test_authority_generations.py`.

**Cost.** A site that enrolled after the backup under a rotated authority, and that no other site names, must enrol again.

**Limit.** A thief who also has the key of an enrolled site that has not reported. These histories give the recovered cluster the same messages:

1. The cluster signs decisions after the backup, which only that site stores. All disks are lost, and the operator rotates the authority as a precaution.
2. The thief signs the same decisions, and sends them with that site's key.

So such a chain can win if the cluster never ran under the rotation, and its restrictions apply. `sites revoke` for the stolen site prevents the late case.
