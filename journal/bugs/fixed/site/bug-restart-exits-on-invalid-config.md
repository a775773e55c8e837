# The agent's own restart exits on a half-edited site.toml

**Found by** a tester who reviewed 3d2d6bb, as a lead.

**Symptom.** The directory is replaced while site.toml has a syntax error. The agent exits, and stays down without a service manager.

**Cause.** The new process reads the file again, at a time that the engineer did not choose.

**Fix.** The old process logs the error and waits until the file loads. It does no other work meanwhile.

**Test.** `test_restart_waits_until_site_toml_is_valid` in `tests/operations/test_agent_recovery.py`.
