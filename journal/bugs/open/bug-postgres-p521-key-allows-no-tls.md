# A PostgreSQL server with a P-521 key allows no TLS

**Known issue (wrong rows or no advice).** A fetch cannot encrypt its connection to a PostgreSQL server whose certificate has a P-521 key. It fails if TLS is required, and `sslmode=prefer` connects without it.

**Found by** a developer, by comparing the fetch with `psql`.

**Cause.** The TLS provider, ring, lacks that curve.

**Attempts.** None. It needs another provider, such as aws-lc, or a further signature algorithm.

**Expected failure.** `test_fetch_encrypts_its_connection_to_a_server_with_a_p521_key`.
