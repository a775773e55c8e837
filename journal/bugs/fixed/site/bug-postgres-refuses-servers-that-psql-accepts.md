# A fetch refused PostgreSQL servers that `psql` accepts

**Found by** a review of release 0.4.0.

**Symptom.** No encrypted mode worked with a certificate made by PostgreSQL's manual. `verify-full` refused a host name in the common name, and `prefer` failed beside `hostnossl` or a P-521 key.

**Cause.** rustls parses only X.509 version 3 and reads only alternative names. The client library omits TLS only if the server has none.

**Fix.** `certificate.rs` verifies a chain of version 1, and matches the host as libpq does. `prefer` connects again without TLS.

**Test.** `test_fetch_connects_exactly_if_psql_does`, which runs both clients against 12 servers and modes.

**Cost.** A P-521 key still allows no encrypted connection, since ring lacks that curve.
