# Conflicting uploads fill the disks

Case `conflicting-uploads-fill-disks`, found by a tester of release 0.2.0.

- **Symptom:** one site sent 90 different files for one round at once. All were stored, honest sites got 507, and no
  round was published again.
- **Cause:** a request tested for a conflict before it waited for one of the site's four slots, and released the slot
  before it stored its copies.
- **Fix:** the slot is taken before that test and held until the local ledger has the commit.
- **Limit:** the requests that hold a slot at the first commit, at most four on each node, still store their copies.
  The sweep deletes them when the round settles.
- **Test:** `conflicting_uploads_beyond_the_limit_of_a_site_are_not_stored`, in which 32 files were stored before.
- **Cost:** a site's fifth request on a node waits for a commit instead of a transfer.
