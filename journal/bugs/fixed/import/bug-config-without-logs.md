# A config without `logs` gave an error about `data/recorded`

Case: `config-without-logs`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** The user had never named that path.

**Cause.** That directory stood for the log even without `[control]`.

**Fix.** The error names `logs` and `[source]`.

**Test.** `test_config_without_any_log_names_the_missing_keys`.
