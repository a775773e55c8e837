# A site that missed a rotation trusts the replaced authority (J30, open)

**Known issue (leaks and access).** A site that has not reached a node since `cluster rotate-authority` still trusts the replaced
authority.

Found by a reader of the journal of release 0.2.0.

**Symptom.** A node with the replaced keys passes the TLS check of a site that has not reached a real node since the rotation.

**Cause.** Every replica holds the authority's key, and a site learns of a rotation only from a node.

**Why it is open.** Such a site gets the same bytes from a thief as from a cluster that never rotated, so no check at the site can
tell them apart. An offline root with short-lived intermediates would limit the time, at the price of a recurring manual step
without which the cluster stops. That was not tried.

**Test.** `test_site_that_missed_a_rotation_refuses_a_node_of_the_replaced_authority`, which is expected to fail.
