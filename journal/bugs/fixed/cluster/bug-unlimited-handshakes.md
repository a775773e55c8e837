# Unfinished handshakes could take all descriptors

**Found by** a reader of the manual of 0.4.0, which stated the limit. It was not reproduced.

**Cause.** A connection that sent nothing kept its descriptor for 30 s, and their number had no limit.

**Fix.** Handshakes get half of the descriptors on the API port, and 256 on the Raft port. Beyond that, the address with the most loses its oldest.

**Test.** `address_with_the_most_handshakes_loses_its_oldest_and_displaces_no_other`.

**Cost.** A burst of more handshakes from one address is refused in part, and must be repeated.
