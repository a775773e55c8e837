# A revoked site ends every night of `local`

Case `revoked-site-ends-every-night`, found by a tester of release 0.2.0.

- **Symptom:** after `sites revoke`, `local` restarted the site's agent ten times and cancelled the run, in that night and all later ones.
- **Cause:** the supervisor counted exit status 77 as a failed start.
- **Fix:** such an agent stays stopped, and the night fails only if no agent remains. The night does not wait for a
  revoked site's policy, and removes that policy, since no withdrawal could reach it. summary.json gives the reason.
- **Test:** tests/test_local_revocation.py.
- **Cost:** none.
