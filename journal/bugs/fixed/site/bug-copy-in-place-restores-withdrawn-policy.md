# A withdrawn policy returns with earlier files

**Fixed** by the [site lease](../../../decisions/site/site-lease.md): copied files carry no lease, and the ledger stores the plant's withdrawal.
The former expected failure `test_earlier_copies_of_both_directories_do_not_undo_the_plants_withdrawal` passes, also with a reboot. The rest of this entry describes release 0.3.0.

Cases: `copy-in-place-restores-withdrawn-policy`, `withdrawal-lost-while-disk-is-unmounted`. **Found by** a tester. Release 0.2.0 has both.
The tester's scripts were lost, so the cases were reconstructed from their descriptions.

**Symptom.** `released/policy.onnx` is back for good in each of these:

1. After `policy withdraw`, an earlier copy with the same history is written over the directory, or restored with `pessimist restore`.
2. After the alliance's withdrawal, an earlier copy is written over the directory while the cluster is unreachable.
3. `policy withdraw` runs while the data disk is unmounted. It succeeds in the empty mount point. `policy hold` is lost likewise.
4. The alliance withdraws while the whole site directory is unmounted for over 30 s, and the cluster is unreachable when it returns.

**Cause.** A withdrawal was applied once, and stored only in the directory whose policy it ends. In case 4 the restart dropped the only copy, in memory.

**Fix.** The agent compares the files with both kinds of withdrawal every second, and once more before it restarts. A hold and the plant's
withdrawal have copies beside the credentials, and `policy withdraw` fails if it can reach neither directory. A missing directory causes no restart
while the credentials are missing too.

Rejected: relying on `withdrawn_at_ms` in hold.json alone, which the copy of an earlier hold overwrites; and a new directory ID for each
withdrawal, which would restart the agent and which a copy of the whole site directory reverts.

**Cost.** A few small reads a second. Deleting hold.json by hand, or `policy resume` of an earlier build, no longer ends a hold that this build began.

**Limits.** A copied policy file stays until the agent runs. Replacing both directories with earlier ones, deletions included, leaves no trace of the plant's withdrawal.
That is still open. The expected failure is `test_earlier_copies_of_both_directories_do_not_undo_the_plants_withdrawal`.
The alliance's withdrawal then returns only from the cluster. After an earlier copy of the data directory alone, it is read from
[its copy beside the credentials](bug-read-only-disk-keeps-withdrawn-policy.md), as `test_earlier_copy_of_a_stopped_agents_directory_does_not_undo_the_alliances_withdrawal` shows.

**Tests.** In `tests/operations/test_agent_recovery.py`, from `test_copy_with_the_same_history_does_not_undo_the_plants_withdrawal` to
`test_alliances_withdrawal_outlasts_a_long_outage_of_the_site_directory`. Cases 3 and 4 were also run with bind mounts.

**Remainder (withdrawal-lost-in-empty-mount-points).** A second tester saw `policy withdraw` and `policy hold` succeed, and get lost, while both
directories were empty mount points. The withdrawal accepted a copy in any directory, and the hold had no check. Both now fail unless history.jsonl
exists or the copy is beside a certificate. Requiring history.jsonl alone would refuse a site whose agent has not run yet. The cost is that such a
site must be enrolled, with writable credentials. The tests are `test_command_fails_in_two_empty_mount_points` and
`test_command_works_before_the_agents_first_start`.

**Remainder (advice without the agent).** `advise` and `control` used a copied policy while the agent was stopped. Before they load the released
file, they now apply the agent's own test of the plant's withdrawal and of `release-state.json`. Removing the file there was rejected, since it needs
the directory's lock, which a paused agent can hold. The test is `test_advice_ignores_a_withdrawn_policy_that_returns_while_the_agent_is_stopped`.
