# `local` ignored a site's `logs`

**Found by** a tester of release 0.2.0. The tests are in `crates/import/tests/import/misreadings.rs`, unless another file is named.

Case: `site-logs-setting-ignored`. `local` and `compare` read only `sites/a.csv`, although `check-log` read a second file with a constraint's sensor.

**Fix.** They read the config's `logs` if those include the site's own log. Otherwise the config was copied from another site or machine, so they keep the own log and warn.

**Test.** `config_adds_logs_only_to_its_own_site` in `crates/agent/src/site_logs.rs`. **Cost.** None.
