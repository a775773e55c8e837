# A copy of the archive counted as a complete source

**Found by** reading, in a search for further archives that appear complete.

**Symptom.** A recovery from a copy continued the numbers beside a silent site, although the cluster may have published further versions after the copy was made.

**Cause.** A copy cannot show that it is behind, and its seal stops no replica.

**Fix.** SOURCE is complete only if its seal appears at the URL that the nodes use. Another spelling of that URL still qualifies. See [the decision](../../../decisions/cluster/archive-outage-witnesses.md).

**Test.** `test_numbers_continue_under_another_url_only_if_it_names_the_attached_archive`.

**Cost.** If `recover` cannot reach the nodes' URL, a moved archive counts as a backup too.
