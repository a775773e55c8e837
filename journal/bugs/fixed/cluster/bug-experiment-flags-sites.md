# An experiment flagged and cleared sites

**Symptom.** After an experiment, `status`, `sites list`, the dashboard and the metric `site_flagged` showed the experiment's flags, with production's cause.
So its settings could raise an alert about a healthy site, or hide a flag that still restricted a plant. The manual says that an experiment does neither. The leases were right.

**Found by** reading, in the [check at 2,000 sites](../../../measurements/promise-check-at-2000-sites.md).

**Cause.** The judgements and the diagnosis skipped experiments, but the resolution of a merged upload still wrote `flagged_count` and `last_evidence`.

**Fix.** It writes them only in production. An experiment's version still lists its evidence.

**Test.** `experiment_neither_flags_a_site_nor_ends_its_flag`.
