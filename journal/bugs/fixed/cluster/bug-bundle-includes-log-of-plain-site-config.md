# A bundle held the logs that `sites/` named or linked to

Case: `bundle-includes-log-of-plain-site-config`. **Found by** a tester of the fix for private files in bundles.

**Symptom.** A viewer downloaded the raw logs in `exports/`, which a hand-written `sites/north.toml` named, or to which `sites/south.csv` linked.

**Cause.** A file with only `logs` counted as a site's config only under the name `site.toml`, and links in `sites/` were not resolved.

**Fix.** Every TOML file in `sites/` counts, and so does any other with `logs` that parses as a site's config. The targets of links beneath `sites/` or a named log are private too,
and so is a directory with the name of a config without `logs`, which the site reads as its log.

**Tests.** `bundle_omits_what_a_site_names_and_every_token_and_key`, `bundle_omits_the_targets_of_links_among_the_sites_and_their_logs`.

**Cost.** An invalid TOML file in `sites/` refuses the proposal, since its logs are unknown.
