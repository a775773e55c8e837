# `policy hold` on a full disk, then `resume`, lifts a veto

**Fixed** by the [site lease](../../../decisions/site/site-lease.md): a flag is in the lease and in `state.json`, and every installation applies it.
`hold_keeps_a_fault_while_latest_is_not_writable` and `no_command_lifts_a_flag_that_arrived_on_a_full_disk` show it. The rest of this entry describes release 0.3.0.

**Found by** the tester of the fix that applies a merge's flag at once. The bug is older than that fix.

**Symptom.** A flag arrives on a full disk, so only `released/` gets the veto. `policy hold` fails, but its copy starts the hold. If space is freed while the agent is stopped, `resume` installs the
adopted policy of `latest/` (3 of 3 runs). The live checks declined that test's rows, so no setpoint was measured. The veto stays without the hold, or if the agent runs when space is freed.

**Cause.** `hold_releases` ignores a failure of `copy_fault_to_latest`, and that function does nothing under a hold, where `latest/` may have ended the installed fault. `withdraw_policy` ignores the failure too.

**No fix was tried.** Under a hold, the copy needs to know which record is newer. `checked_at_ms` cannot tell yet: `store_fault` keeps it, and the clock can step back.

**Test.** The expected failure is `hold_keeps_a_fault_while_latest_is_not_writable`.
