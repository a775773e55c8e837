# A restart of live advice lost part of its state

**Found by** a tester of the unreleased 0.3.0, who read the code. The tests below reproduced each part.

**How it showed.** SIGTERM lost the rows since the last save. After five violating steps and a kill, the fallback lasted 7 more steps, not 11. A kill within a step let a ramp move again.
A process that started while another held the lock, as in an overlapping restart, never stored its advised periods or budgets.

**Cause.** The state was stored at the end of the input, every 30 s and at a change of control. The lock was tried once.

**Fix.** `advise --live` stores it on SIGTERM and SIGINT. It is also stored in each step of a live feed, and when a fallback is extended. A process without the lock that gives advice
tries the lock at each save, and first adds the stored periods and spent budgets to its own. It releases the lock again: otherwise a
second process would take it for good while the one that acts is restarted.

**Tests.** `test_a_termination_signal_stores_the_newest_step`, `the_extension_of_a_fallback_survives_a_crash`, `a_ramp_moves_once_in_a_step_with_a_crash`,
`a_second_process_stores_both_states_once_the_first_has_ended`.

**Cost.** One more write per step. Of two supervisors with unspent budgets, the stored one is replaced.
