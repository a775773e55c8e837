# One site's false task made a worse version replace the release

**Found by** a tester of the restore fixes.

**Symptom.** During a restore, a site returned the lost task without a constraint's `per_site = true`. After a change of the discount, a version with
score 1 replaced the release with score 2.

**Cause.** The task's hash omits that key, but `has_narrower_constraints` reads it. The comparisons of tasks read no other field that the hash omits.

**Fix.** `find_version_task` sets `per_site` on each constraint of a returned task, so all texts with one hash have the same effect. Adding the key
to the hash would change the hashes of existing tasks.

**Test.** `test_false_returned_task_is_bounded_and_does_not_replace_a_better_release`.

**Cost.** If only the sites had the earlier task, a newly added `per_site` does not count as a narrower limit.
