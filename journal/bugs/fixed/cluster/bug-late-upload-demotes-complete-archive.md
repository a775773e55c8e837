# A late upload made a complete archive count as incomplete

Case: `late-upload-demotes-complete-archive`. **Found by** a tester of the fixes to the recovery.

**Symptom.** After an upload had missed a run's last round, a recovery waited for a silent site and skipped the version numbers.

**Cause.** The receipt targets the next round, which never opened. The agent reported it as its highest round, and the recovery took it for a lost one.

**Fix.** A receipt counts only as evidence of the rounds before its target, and of its own. An agent of 0.4.0 still causes the skip.

**Test.** `late_upload_reports_no_round_that_may_never_have_opened`.
