# A flagged site's count of merged uploads underflowed

Case: `flagged-site-merged-count-underflows`. **Found by** a tester of the core. Release 0.2.0 does not have it.

**Symptom.** After a refused round with a flagged plant, `local` panicked in a build with overflow checks, and wrote no report. By the code, other builds showed a number near 2^64.

**Cause.** The table subtracted `flagged_count` from `merged_count`, but the former also counts uploads to refused rounds.

**Fix.** The table shows both counts as the ledger has them, and its note says that a flagged upload can count as merged. A saturating subtraction would still have been too low.

**Test.** `flags_of_refused_rounds_do_not_reduce_the_merged_count`. **Cost.** None.
