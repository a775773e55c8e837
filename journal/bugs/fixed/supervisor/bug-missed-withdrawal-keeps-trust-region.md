# A missed withdrawal kept the trust region

Cases: `missed-withdrawal-keeps-trust-region`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** The release after a withdrawal started 13.9 K below the own controller, if the agent had been off.

**Cause.** The supervisor inferred a withdrawal only from the file's absence.

**Fix.** Already fixed: the policy file names the last undone release. The case now starts at 0.9 K.

**Test.** `later_version_ends_the_offsets_only_after_another_undone_release`.

**Cost.** None.

**Remainder.** A veto or a local `policy withdraw` that began and ended while no advice ran left no trace. Two hours after the policy file returned,
the supply was 10.6 K below the own controller's, against 0.6 K if one row had seen its absence.

Before the policy store installs a policy where none could act, it now writes the time to `policy.resumption.json`, and the supervisor ends its
offsets when that differs from the one in its state. Writing at the removal was rejected, since a removal must work on a full disk. The policy's
metadata cannot carry it, since `policy resume` installs a file that was derived before the withdrawal.

The tests are `resumption_is_recorded_only_after_the_installed_policy_could_not_act` and `a_local_withdrawal_ends_the_offsets_also_while_no_advice_runs`.
