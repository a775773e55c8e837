# A sparse member of a tar archive filled the temporary directory

Case: `sparse-tar-ignores-expansion-limit`. **Found by** a tester of the guards, in 0.4.0.

**Symptom.** 10 kB expanded without a bound.

**Cause.** The library expands sparse members, and no limit applied to a tar archive.

**Fix.** A sparse member counts toward the limit on expansion.

**Test.** `sparse_member_of_a_tar_archive_is_bounded`.
