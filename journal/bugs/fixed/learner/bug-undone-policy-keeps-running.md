# A withdrawn or rolled-back policy kept running

**Found by** testers of release 0.2.0: `held-site-misses-withdrawal`, `held-policy-removed-by-unrelated-rollback`,
`withdrawal-blocked-by-hung-log-share`, `withdrawn-release-installed-after-slow-download`,
`withdrawn-policy-returns-on-slow-link`, `rollback-waits-for-training` and `rollback-blocked-by-full-disk`. A reviewer found K14.

**Symptom.** A plant gave advice from a policy that the alliance had taken back, for minutes or for good. One held plant lost
a policy that nobody had taken back.

**Cause.** A withdrawal or rollback was an event. A poll showed only the newest release, so an offline site missed it. It took
effect only as the result of a derivation, behind the log's fingerprint, the history, a download and the round's training.
Nothing compared release numbers at installation, so a late download replaced the withdrawal.

**Fix.** Every poll carries `undone_releases`, the ranges of undone release numbers, including those whose records a restore
lost. A task of its own removes such policies from `released/` and `latest/`, and stores `release-state.json`. The store checks
each result against that state under its lock. A rollback has 15 s to replace the installed file, unless the site holds it
or cannot write. During a round, it is downloaded beside the training, and derived without the round's learner.

**Tests.** `tests/operations/test_undone_releases.py`, the tests of `policy_store.rs`, and in the ledger
`withdrawal_and_rollback_undo_releases_whose_records_a_restore_lost`.

**Earlier attempt.** The node checked only the release that a held site reported. That fixed the two `held-` cases and K14,
but not a site without a hold, a release that waited for approval, or a derivation in progress.

**Failed attempt.** Removing the file at once for every rollback. The fault test's checker reported the gap, which breaks the
promise of an atomic replacement.

**Rejected.** Deleting the stored model, instead of writing `release-state.json`: a restore needs that model.

**Cost.** If a rollback's derivation takes over 15 s, the plant's own controller acts until it
ends. A poll reads the whole table of releases, which gains about one record a night. If `release-state.json` cannot be
written and the agent restarts without the cluster, it can derive the undone policy again, until its first poll.
