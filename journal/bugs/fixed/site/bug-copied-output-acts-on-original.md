# A command in a copy of `local`'s output acted on the original

**Found by** a tester of the operator's tools, as a lead.

**Symptom.** `policy withdraw --config COPY/state/sites/north/site.toml` removed the original's policy, and left the copy's.

**Cause.** `local` wrote absolute paths to its configs.

**Fix.** The data and credentials directories of sites and replicas are relative to their configs.

**Test.** `test_nights_in_an_output_directory_and_in_its_copy_run_apart`.

**Remainder (`withdrawal-in-old-copy-hits-original`).** An output directory of an earlier release keeps absolute paths until its next night, and a tester repeated the
symptom in a copy of one. Loading a `site.toml` in `local`'s layout now replaces an absolute `.../state/sites/SITE/data` or `credentials` with the directory beside the file.
Doing so only in `policy` was rejected, since `advise` and `control` in the copy would still run the original's policy.
The test is `absolute_directories_in_a_copy_of_the_output_of_local_refer_to_the_copy`.

**Cost.** The loader of `site.toml` recognizes the layout of `local`, by `state/membership.toml`.
