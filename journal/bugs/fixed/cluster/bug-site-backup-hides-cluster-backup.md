# A site's backup hid the cluster's backup in the same directory

**Found by** a tester of the operator's tools, as a lead.

**Symptom.** `restore --config coordinator.toml` failed with "unknown field `api_listen_address`".

**Cause.** `restore` took every directory with a `site.zip` for the backup of a site.

**Fix.** The config decides the kind, and the directory only if there is no config yet.

**Test.** `test_directory_with_backups_of_a_cluster_and_a_site_restores_both`.

**Cost.** None.
