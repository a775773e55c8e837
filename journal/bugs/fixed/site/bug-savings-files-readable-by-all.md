# Savings reports and `sent-health.json` were readable for every local user

Case: `savings-files-readable-by-all`. Found by a tester of the guards.

**Symptom.** With umask 022, `savings --output` and the agent wrote these files with mode 644, although they hold costs and savings.

**Cause.** Both used `PUBLIC_MODE`.

**Fix.** Both use `PRIVATE_MODE`.

**Test.** `test_savings_reports_and_the_sent_health_are_private`.
