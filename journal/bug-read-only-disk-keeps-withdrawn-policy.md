# On a read-only disk, a withdrawn policy still shows as adopted (open)

**Found by** a tester of the site agent and connectors, once.

**Symptom.** The data disk became read-only, and the alliance withdrew the policy. `policy show` still said "Adopted", and a replay with
`advise` gave setpoints. `advise --live` declined from its first failed save, and `sites list` named the problem.

**Cause.** The agent tells the other commands of a withdrawal only through files in `data_directory`.

**Not attempted.** A copy of `release-state.json` in `credentials_directory`, as for a hold, would help where that is on another disk.

**Test.** `test_alliances_withdrawal_applies_while_the_data_directory_is_read_only` is the expected failure. It removes the write
permissions instead of remounting, and the withdrawn policy stayed installed in 10 of 10 runs.
