# A short outage of the disk deleted a held policy

Case: `unmount-deletes-held-policy`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** A site held release 1, and three releases followed. After an outage of a few seconds, the agent removed the policy as withdrawn.

**Cause.** The poll during the outage named no release, so its lease covered only the three newest. The site took an omitted version for a withdrawn one.

**Fix.** The [lease](../../../decisions/site/site-lease.md) distinguishes an undone version from an unknown one, and only the first loses its file.

**Test.** `nothing_withdrawn_acts_and_only_a_withdrawal_removes_a_held_policy`, a seeded property test of hidden, damaged and restored files.

**Cost.** `state.json` has two further keys. A release that no poll has named yet is removed one poll later.
