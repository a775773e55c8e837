# A rotation hid reverted disks

**Found by** an independent tester. A site stored a withdrawal and went offline. The authority was rotated, and then all data directories reverted while the credentials stayed.
The cluster served the withdrawn release, and every audit passed.

**Cause.** The reverted ledger recorded the credentials' generation, and from then on ignored every statement of the earlier one, which a thief may have signed.

**Fix.** `rotate-authority` asks the running cluster for its last decision, and the root signs that into the new authority's subject. A leader that lacks it stops the cluster
in place of recording the generation, and no node serves before that check. No site needs to connect. The ledger stays in the earlier generation, so a recovery adopts the sites' chain.

**Rejected.** Reporting a site's earlier statement in `status`. The withdrawn release would still be served, and no recovery could return the withdrawal.

**Test.** `test_reverted_disks_are_noticed_after_a_rotation`.

**Limit.** A decision that the rotation cannot name: the disks reverted before the command, the cluster had no quorum then, or the decision came between the command and the restart.
If no site shows it before the restart, these histories leave the same ledger and the same statement:

1. The cluster signs a withdrawal, which one offline site stores. The disks revert, and the authority is rotated.
2. The authority is rotated. A thief signs that withdrawal with the earlier key, and gives it to the offline site.

Stopping in the second would let the thief stop the cluster after the rotation that was meant to exclude them.
