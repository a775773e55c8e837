# A recovery from one disk ignores what only another has (partly open)

**Known issue (lost or forked data).** `recover` from a replica's old or lagging disk loses the later changes that no site has stored, although another replica's disk has them. Name every surviving
data directory with `--other-disk`, or use an archive.

**Found by** a [second reading](../../measurements/second-reading-of-gate-and-recovery.md) of the deleted tests. In release 0.3.0, an override continued from the most recent log that any replica had.

**Cause.** `recover` runs where the cluster directory is, and sees only the files that it is given. Each replica then moves its own state aside.

**Partial fix.** With `--other-disk`, it takes the most recent log of all. A replaced state also stays valid as SOURCE.

**Next step.** A replica could offer the chain and the models of its replaced state, as a site does. It must do so before it accepts a site's report, and only if that chain extends the source's.

**Expected failure.** `test_recovery_from_a_lagging_disk_keeps_the_revocation_on_another`, without the option.
