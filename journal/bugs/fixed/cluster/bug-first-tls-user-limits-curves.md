# The first TLS client of a process decided which curves all could use

**Found by** a code reviewer of 0.4.0.

**Symptom.** Against a server that offers only P-384, the webhook failed, and so did a later `archive attach`.

**Cause.** The webhook installed the cluster's provider, which lacks that curve, as the process's default. rustls keeps the first.

**Fix.** The webhook installs the full provider, as the archive does.

**Test.** The receiver of `test_https_receiver_needs_a_certificate_that_the_node_trusts` offers only P-384.
