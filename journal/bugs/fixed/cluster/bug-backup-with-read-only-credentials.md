# With read-only credentials, backups ended with the first certificate

Case: `backup-with-read-only-credentials`. **Found by** a tester of the operator's tools.

**Symptom.** `backup` failed with `CertificateExpired` beside healthy replicas.

**Cause.** It ignored the renewed certificate in the data directory.

**Fix.** It loads the credentials as the replica does.

**Test.** `test_backup_uses_the_renewed_certificate_beside_read_only_credentials`.
