# A held site kept a version that was released again and rolled back

**Found by** a tester of the unreleased 0.3.0: `held-site-keeps-version-released-twice`. 0.2.0 does not have it.

**Symptom.** A plant held release 1. After release 2, `releases create` of release 1's version and `releases rollback`, it kept that version.

**Cause.** `list_undone_releases` compared the rollback's target only with each release's own number.

**Fix.** A rollback that undoes the newest release of a version undoes all of its releases.

**Test.** `rollback_undoes_every_release_of_the_version_that_it_takes_back`.

**Cost.** None.
