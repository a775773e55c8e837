# A recovery together with an earlier copy of a site loses the plant's withdrawal (open)

**Known issue (harm to a plant).** A plant's own hold or withdrawal, or a flag, is lost if the cluster is recovered from a backup that predates it, and the plant's
machine also restarts with an earlier copy of its `data_directory`. Check `policy show` after restoring a site.

**Cause.** Only the ledger and the site store a hold. Either repairs the other, but not both at once. The holds and judgements grow with the number of sites, so they are
not among the signed decisions that every site keeps.

**No fix was tried.** A site that finds a new epoch, and whose upload the ledger lacks or postdates, could hold releases until `policy resume`.

**Expected failure.** `test_withdrawal_survives_a_recovery_together_with_an_earlier_copy_of_the_site`.
