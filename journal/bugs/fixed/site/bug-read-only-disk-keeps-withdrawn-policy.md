# On a read-only disk, a withdrawn policy still shows as adopted

**Fixed** by the [site lease](../../../decisions/site/site-lease.md), which is not on a disk.
All cases of `test_alliances_withdrawal_applies_while_the_data_directory_is_read_only` pass, also the one with a killed agent. The rest of this entry describes release 0.3.0.

**Found by** a tester of the site agent and connectors, once.

**Symptom.** The data disk became read-only, and the alliance withdrew the policy. `policy show` still said "Adopted", and a replay with
`advise` gave setpoints. `advise --live` declined from its first failed save, and `sites list` named the problem.

**Cause.** The agent tells the other commands of a withdrawal only through files in `data_directory`.

**Fix.** The agent first writes the release state to `release-state-copy.json` in `credentials_directory`. Every reader takes the newer of the two
files, by a counter, since a restore can lower release numbers. The copy names the data directory's ID, so that it does not block the releases of a new
cluster that uses the same credentials directory. `policy show` and the plant's page say that the policy was withdrawn (`is_removal_pending`).

**Remainder (`heartbeat-reports-withdrawn-policy-adopted`).** A tester of this fix saw `sites list` keep `adopted` and the estimated gain, because the heartbeat
tested only `has_policy`. It now reports `no_policy` and no gain while the removal is pending. The test is `policy_whose_removal_is_pending_is_not_reported_as_adopted`.

**The first test's earlier assertion stays replaced.** As an expected failure, it required `has_policy` to be false on the read-only disk. That field says whether `policy.onnx`
exists, and no program can delete a file there, so only a false report could pass. It would tell the engineer that the file is gone while another program can still run it,
and would weaken every test that takes the field as proof of a removal. Users need that nothing uses the policy or reports it as adopted. The test asserts this of
`policy show`, of `advise` and now of the heartbeat, and requires the removal once the disk is writable.

**Tests.** `test_alliances_withdrawal_applies_while_the_data_directory_is_read_only`, which removes the write permissions instead of remounting, and
`copy_of_the_release_state_applies_only_if_it_is_newer_and_of_the_same_data_directory`.

**Cost.** One more small durable write for each release.

**Remainder (both directories read-only).** The agent could write neither file. It now holds an exclusive `flock` on a `policy.onnx` that it cannot remove, which needs no
write access, and every reader tests that lock. The tests are the first one's case `north`, and `undone_policy_is_locked_until_it_is_removed_or_released_again`.
The cost is that another program's exclusive `flock` on that file stops advice while it lasts.

**Still open.** The lock ends with the agent, and no directory of the site can store the withdrawal. The first test's case with a killed agent is the expected failure.
