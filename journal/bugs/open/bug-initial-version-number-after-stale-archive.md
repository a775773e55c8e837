# An initial version's number can return after a recovery from a stale archive (open)

**Known issue (lost or forked data).** If a run starts a new policy while the archive and over half of the sites are unreachable, and all replicas are then lost, a recovery without the other sites can use that version's number again.

**Found by** a developer, in the [fix for active runs](../fixed/cluster/bug-stale-archive-reuses-version-number.md).

**Cause.** The archive ends without an active run, and so appears complete. A round needs 60% of the sites, but an initial version needs none, so no reporting site reveals it.

**Why it is open.** Skipping the numbers beside any silent site would leave a gap after nearly every recovery. While the archive is behind, the leader could instead delay an initial version
until over half of the sites have stored the start of the run. It does not know the sites' cursors, and that was not built.

**Expected failure.** `initial_version_that_only_a_silent_site_has_seen_keeps_its_number`.
