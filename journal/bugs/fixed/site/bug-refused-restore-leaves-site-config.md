# A refused restore wrote a site's config as coordinator.toml

**Found by** a tester of the fixes to reports and import.

**Symptom.** A directory held the backups of a cluster and of a site, and the replica's `--config` did not exist. `restore` failed, but left the site's config under that name,
which selected the site's backup in later attempts too.

**Cause.** Without a config, `restore` preferred the site's backup. It also extracted the config before its checks.

A tester of the fix showed that it also deleted a `site.toml` link whose target was absent (`refused-restore-deletes-link`). Such a link now counts as an existing config.

**Fix.** With both backups and no config, only the name `site.toml` selects the site, and another name gets an error. A refused restore removes the config that it extracted.

**Tests.** `test_absent_config_of_a_replica_does_not_select_the_backup_of_a_site` and `test_refused_restore_writes_no_config`.

**Cost.** From such a directory, a site's config with another name is restored as `site.toml` and renamed afterwards.

The first test also showed that root's restore of a site with an empty data directory ended with "No such file or directory", since the archive has no entry for that
directory and `inherit_owner` requires it. The restore now creates it.
