# Two silent replicas of seven were never excluded

Case: `two-of-seven-never-excluded`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** Two of seven replicas were dead for longer than `exclusion_delay_seconds`, and two others rebooted. The five had no quorum
until a dead one returned or an operator ran `nodes resume-without`. Nothing was lost.

**Cause.** Only one voter or the largest minority was excluded, since `may_accept_barrier` was safe only for those. A rebooted voter may
have forgotten that it was blocking. It takes a barrier only after enough releases, not counting those that may come from excluded voters.

| Option | Verdict |
|---|---|
| Exclude two, with the rule as it was | Unsafe: `--flaw active-release`. Two of the four releases can come from the excluded voters. |
| Discount two releases | It needs five of the six others, so a replica that reboots beside two silent ones stays out. |
| Discount one if a partner is inactive and has caught up | Unsafe alone: `--flaw single-poll`. That partner may not have begun to block yet. |
| **The same, and a second poll before storing** | Chosen. |

**Fix.** Any minority is excluded. A voter stores the exclusion only after two consecutive polls in which each partner blocks, in one
incarnation. A partner that is inactive after a voter's reboot has then ended every exclusion that counts that voter's reports. Of three
inactive voters, one is a partner.

`pessimist-cluster-sim stages --partners 5` finds no violation in 29,486 states, and one for each of four weakened rules. Eight and more
replicas use the same formula, unchecked.

**Tests.** `two_silent_replicas_of_seven_are_excluded` and `exclusion_of_two_of_seven_needs_each_of_its_rules`.

**Cost.** One more poll for each exclusion. If the two return after two others have died, the five wait, as after any exclusion.
