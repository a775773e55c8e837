# An outage during a run stopped the daily derivation

Case: `no-daily-derivation-after-outage-in-run`. **Found by** a tester of release 0.2.0.

**How it showed.** A site that lost the cluster during a run kept its policy after its log called for a veto.

**Cause.** An active run, or a newer release, postponed the derivation for as long as the last view said so.

**Fix.** They delay the daily derivation by at most two hours. The case seemed to pass on the newer code, but only because its plant
never adopted. It now checks the veto's reason.

**Test.** `a_run_or_a_download_that_never_ends_does_not_stop_the_daily_refresh`.

**Cost.** A run of over two hours may have one derivation beside it.
