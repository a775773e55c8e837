# One site's missing constant stopped a local night

Case: `local-aborts-on-one-site-config`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** With one of five sites lacking a `per_site` constant, `local` exited with "cannot prepare" and no site trained.

**Cause.** The fix of [a night after a new column](bug-local-night-after-new-column.md) read the task under each site's config before
the night, and returned its error.

**Fix.** Such a site gets no new record of its columns. Its agent reports the config, like any other reason why it cannot train.

**Test.** `test_site_without_a_required_constant_does_not_stop_the_other_sites`. No cost.
