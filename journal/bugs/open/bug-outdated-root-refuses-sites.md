# A recovery with an earlier copy of `root` refuses the sites (open)

**Known issue (stalls and crashes).** If `recover` has only a copy of `root` from before the last `rotate-authority`, the recovered cluster refuses every site that has a certificate of the
later authority, and those sites must enrol again. Renew the copy of `root` after each rotation and each recovery.

**Found by** the [check of the archive](../../measurements/promise-check-of-the-archive.md). The same recovery succeeds in the 10 s before the agents renew their certificates.

**Cause.** The new nodes trust the earlier authorities that `root` or `authority` has recorded. A TLS handshake with a certificate of any other fails with `UnknownIssuer`, although the root has signed that authority.

**No fix was tried.** The ledger could store each authority's certificate with its generation, so that `recover` takes them from SOURCE. That would not cover a rotation after a backup, for which a site must present its issuer.

**Expected failure.** `test_site_reports_to_a_recovery_whose_root_predates_its_certificate`.
