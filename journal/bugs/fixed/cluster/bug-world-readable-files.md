# Log-derived files were readable by every local user (`log-derived-files-world-readable`, `plant-page-world-readable`)

Found by testers of release 0.2.0.

**Symptom.** Under umask 022, the site policy, `release.json`, `plant.html`, `summary.json` and the agents' logs of a local night had mode 0644.

**Cause.** Their writers chose the public mode, or none.

**Fix.** They are created with mode 0600, as are `report.html`, `ledger.json` and the page of `dashboard --output`. The shared
policy stays public.

**Test.** `test_night_and_dashboard_write_no_log_derived_file_for_other_users`.

**Cost.** A program of another user can no longer read them. An existing file keeps its mode until it is replaced.
