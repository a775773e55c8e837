# A failed night of `local` was recorded as cancelled

**Found by** a tester of the operator's tools, as `local-summary-hides-failure`.

**Symptom.** With too few usable logs, `summary.json` and `report.html` said "cancelled", as after Ctrl-C. Only standard error had
the cause.

**Cause.** `local` ends such a run by cancelling it, and wrote both files from the ledger alone.

**Fix.** The night's own error reaches both files, with the status `failed`. The ledger still records the cancellation.

**Test.** `test_run_fails_when_too_few_logs_are_usable`.

**Cost.** None.
