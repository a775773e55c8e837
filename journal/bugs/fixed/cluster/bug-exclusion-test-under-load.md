# An exclusion test assumed that a restart takes under a second

**Found by** a developer, when `one_or_all_remaining_replicas_restart_and_the_minority_returns` timed out once at a load of 90.

**Cause.** The test shortens the exclusion delay from 300 s to 1 s. A slower restart of a second replica of five made the exclusion grow, as designed. The next
power loss then met no stored exclusion, and the replicas rightly waited. A pause of 3 s in that restart gave the same failure.

**Fix.** The test keeps the default delay for the replicas that restart, and 1 s for the silent ones. It passes with that pause too, and asserts what it did before.
