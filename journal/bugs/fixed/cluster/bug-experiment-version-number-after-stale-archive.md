# An experiment that started as the archive failed could lose its first version's number

**Found by** a developer, while adding the [witnesses of an outage](../../../decisions/cluster/archive-outage-witnesses.md).

**Symptom.** In a test of the ledger, an experiment started between the archive's failure and its suspension. A recovery without the one site that saw its first version used that number again.

**Cause.** The command that starts an experiment also publishes a copy of the release. It was in the log before the outage was known, so no witness could precede it.

**Fix.** The node first commits an announcement, which is a decision without a version. When that is applied, either the archive has it and no longer counts as complete, or the outage has begun and the start needs witnesses.

**Tests.** `experiment_that_starts_as_the_archive_fails_keeps_its_version_number` and `test_experiment_starts_during_an_outage`.

**Cost.** One more commit for each experiment. After a start that is refused for another reason than an active run, the archive counts as incomplete until the next run has ended.
