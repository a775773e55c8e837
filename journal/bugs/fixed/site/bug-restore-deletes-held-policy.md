# `restore` deleted the held policy that it had restored

Case: `restore-deletes-held-policy`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** After a restore in the same boot, the held policy was missing, and the next backup replaced its last copy.

**Cause.** The lease came from a poll of the empty directory, and `restore` took every version that it omitted for withdrawn.

**Fix.** The [lease](../../../decisions/site/site-lease.md) distinguishes an undone version from an unknown one, and only the first loses its file.

**Test.** `nothing_withdrawn_acts_and_only_a_withdrawal_removes_a_held_policy`, a seeded property test of hidden, damaged and restored files.
