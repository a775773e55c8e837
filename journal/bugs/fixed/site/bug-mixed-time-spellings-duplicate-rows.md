# Tags that spelled one instant differently got duplicate rows

Case: `mixed-time-spellings-duplicate-rows`. **Found by** a tester of the fixes, as a regression.

**Symptom.** One tag had `.000Z` and the others `Z`. A correction stored rows twice, and import refused the log.

**Cause.** Every stored time took the response's last spelling of its instant.

**Fix.** Stored times change only if each table has one spelling for each instant. See the [decision](../../../decisions/site/history-sources.md#one-set-of-rules-for-every-syntax).

**Test.** `files_have_the_last_reading_under_any_delimiter_null_and_spelling_of_times`.

**Cost.** Such a table is stored twice if it also changes its time zone.
