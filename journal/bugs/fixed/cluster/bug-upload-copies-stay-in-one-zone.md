# Both copies of an upload stayed in one zone

Case: `upload-copies-stay-in-one-zone`. **Found by** a tester of the clients' histories.

**Symptom.** A shard hung during an upload, whose second copy went to the first one's zone. The later loss of that zone stopped the run.

**Cause.** Only the first attempt spanned two zones, and the repair counted copies but not zones.

**Fix.** All responsive nodes of other zones precede the first zone's remaining ones. The leader repairs an upload whose copies are in one zone while another is reachable.

**Test.** `upload_needs_enough_copies_in_two_zones_if_two_are_reachable`, `copies_span_two_zones_unless_the_other_zone_does_not_respond`.

**Cost.** A replica of another zone takes a copy before a further shard of the same zone.
