# An expected failure failed CI

ID: R5. **Found by** a reviewer of the test configuration.

**Cause.** pytest reports an expected failure as skipped, and `--fail-on-skip` turned every skip into a failure.

**Fix.** Reports with `wasxfail` are exempt. **Test.** Every `xfail` test under `scripts/test --fail-on-skip`. **Cost.** None.
