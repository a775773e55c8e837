# A recovery with an earlier copy of `root` refused the sites

**Symptom.** If `recover` had only a copy of `root` from before the last `rotate-authority`, the recovered cluster refused every site with a certificate of the later authority.

**Found by** the [check of the archive](../../../measurements/promise-check-of-the-archive.md).

**Wrong guess.** The nodes seemed to need a record of every earlier authority. They do not: the root is one of their anchors, and the site's first handshake succeeded.

**Cause.** The site then moved to the recovery's authority, and replaced its `ca-history.pem` with one that lacked the issuer of its own certificate. Later handshakes presented no issuer, and failed with `UnknownIssuer`.

**Fix.** `install_authority` keeps the root's certificate for that issuer until the site renews its own.

**Limit.** Such a recovery does not know of the rotation, so it treats the authority before it as merely replaced, and not as stolen. The manual still asks for a current copy of `root`.

**Test.** `test_site_reports_to_a_recovery_whose_root_predates_its_certificate`.
