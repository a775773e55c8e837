# A command in a copy of `local`'s output acted on the original

**Found by** a tester of the operator's tools, as a lead.

**Symptom.** `policy withdraw --config COPY/state/sites/north/site.toml` removed the original's policy, and left the copy's.

**Cause.** `local` wrote absolute paths to its configs.

**Fix.** The data and credentials directories of sites and replicas are relative to their configs.

**Test.** `test_nights_in_an_output_directory_and_in_its_copy_run_apart`.

**Cost.** An output directory of an earlier release keeps absolute paths until its next night.
