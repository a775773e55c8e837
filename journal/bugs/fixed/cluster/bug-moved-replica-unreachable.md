# A follower kept the old address of a moved replica

Case `moved-replica-unreachable`, from a tester of the unreleased 0.3.0.

**Symptoms.** A replica moved to a new address with its directory, and later led. The other follower answered 503.

**Cause.** The address that a node has announced overrides the membership's, and the follower polled only the old one.

**Fix.** A change of a member's record replaces its announced address.

**Test.** `follower_uses_the_new_address_of_a_replica_that_moved_with_its_directory`.

**Cost.** None.
