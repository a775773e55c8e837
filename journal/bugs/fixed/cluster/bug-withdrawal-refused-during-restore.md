# `releases withdraw` was refused during a restore

**Found by** the developer who fixed [returned withdrawals](../site/bug-returned-withdrawal-waits-for-silent-site.md). 0.2.0 has it too.

**Symptom.** While a restore waited for a silent site, the operator could stop a harmful policy only after
`finish-restore --force`, which gives up that site's versions.

**Cause.** The next release number is unknown until every site has reported, and a site ignores a lower number than its own.

**Fix.** The withdrawal skips every number that the lost history can have used, by the bound that a forced restore uses for
rounds. It is an ordinary record from then on. At the end of the restore the returned releases are recorded below it, so a
rollback reaches the lost history's last release.

**Rejected on paper.** A provisional number that the end of the restore raises would change a release that sites have seen.
The next known number may be that of a lost release, and leaves the order to two clocks.

**Tests.** `withdrawal_during_a_restore_follows_every_lost_release` and
`test_operator_withdraws_the_release_while_a_restore_waits_for_a_silent_site`.

**Cost.** Release numbers jump by 100 for each second of the backup's age, and the reply's number is not the request's.
A repeated restore has [its own entry](bug-second-restore-loses-withdrawal.md).
