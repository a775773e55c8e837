# A missed withdrawal kept the trust region (partly open)

Cases: `missed-withdrawal-keeps-trust-region`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** The release after a withdrawal started 13.9 K below the own controller, if the agent had been off.

**Cause.** The supervisor inferred a withdrawal only from the file's absence.

**Fix.** Already fixed: the policy file names the last undone release. The case now starts at 0.9 K. A veto or a local `policy
withdraw` that begins and ends while no advice runs is still not recorded.

**Test.** `later_version_ends_the_offsets_only_after_another_undone_release`.

**Cost.** None.

**Still open.** Two hours after the policy file returned, the supply was 10.6 K below the own controller's, against 0.6 K if one row had seen its
absence. The expected failure is `a_local_withdrawal_ends_the_offsets_also_while_no_advice_runs`. It writes the file itself, without an agent.
