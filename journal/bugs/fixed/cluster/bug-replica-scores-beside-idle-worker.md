# A replica scored uploads beside an idle worker

**Found by** CI, on the unreleased 0.3.0: `workers_take_store_and_score_uploads` failed in most runs.

**Cause.** Since [each upload has a copy on a replica](bug-unreachable-upload-declared-lost.md), that replica is a holder too, and the upload's
hash chose among the holders with a free slot. So a sole replica got half of the scoring that its workers had done before.

**Fix.** Among equally responsive holders with a free slot, workers come first. A replica still scores when they are busy or unreachable.

**Test.** The same test, unchanged. No cost was measured.
