# A failed write of the trusted certificate blocks OPC UA for good

Case: `opc-ua-empty-trusted-certificate`. **Found by** a tester of release 0.2.0.

**Symptom.** Writes failed at the first connection, which left an empty file in `control/opc-ua/trusted/`. `control` does not
connect after a restart either, and its log blames the server.

**Cause.** async-opcua copies the certificate with a plain write, ignores the error, and never rewrites the
file.

**Fix.** Before each connection, `control` writes the pinned certificate there atomically if the file differs, and a failed write
is the reported cause. The library no longer stores certificates in `trusted/`.

**Test.** `test_opc_ua_connects_after_a_failed_write_of_the_trusted_certificate` in `tests/control/test_control.py`.
