# Seven rotations of the authority lock sites out

Case: `sites-locked-out-after-seven-rotations`. **Found by** a tester of release 0.2.0.

**Symptom.** A site that missed seven runs of `cluster rotate-authority` refuses every node with `MaximumPathDepthExceeded`.

**Cause.** Each rotation adds an intermediate to a node's chain, and webpki accepts six.

**Fix.** The client follows the signatures from its trusted authority through the node's intermediates itself, with the code that
already checked a renewal's authority. webpki then verifies the node's certificate directly against those successors.

**Cost.** The 30-year validity period of a successor is no longer checked, like that of a root. The chain must still fit the 64 KiB
that rustls allows for a handshake message. An agent of 0.2.0 keeps the limit of six.

**Test.** `site_accepts_a_node_after_many_rotations_but_not_one_of_a_replaced_authority` in `crates/protocol/tests/client.rs`, with
20 rotations.
