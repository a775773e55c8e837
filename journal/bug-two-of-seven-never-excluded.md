# Two silent replicas of seven are never excluded (open)

Case: `two-of-seven-never-excluded`. **Found by** a tester of the unreleased 0.3.0.

**How it shows.** Two of seven replicas are dead for longer than `exclusion_delay_seconds`, and two others reboot. The five have no quorum
until a dead one returns or an operator runs `nodes resume-without`. Nothing is lost. With one or three dead, they resume.

**Cause.** `create_proposal` excludes one voter or the largest minority, since `may_accept_barrier` is safe only for those. Up to six
replicas, they are all the minorities.

**Why it stays.** This is by reasoning; no change was built or model-checked. A rebooted voter may have forgotten that it was blocking, so it
takes a barrier only after enough releases, not counting those that may come from excluded voters.

| Option | Verdict |
|---|---|
| Exclude two, with the rule as it is | Unsafe. Two of the four releases can come from the excluded voters, which leaves three disks of seven without the exclusion, not a majority. |
| Discount two releases | It needs five of the six others. A replica that reboots beside two silent ones, before their exclusion, then stays out, whereas it now rejoins. |

**Test.** `two_silent_replicas_of_seven_are_excluded` is expected to fail.
