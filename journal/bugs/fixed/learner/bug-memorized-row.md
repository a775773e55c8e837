# An uploaded network memorizes an unusual row (J26)

Found by a reader of the journal of release 0.2.0.

**Symptom.** A log has random setpoints from 400 to 600, and one row with a level far from all others. Asked at that level, the
uploaded `behavior` network returns the row's setpoint. Its errors at three sites, from one run each:

| Rows | Errors |
|---|---|
| 289 | 0.8, 2.3, 3.1 |
| 4,000 | 0.9, 6.1, 68 |
| 40,000 | 46, 92, 101 |

**Cause.** No other row constrains the network there. The reader needs the row's state, which `coverage` bounds.

**Fix.** Cross-fitting. Two teachers are fitted to alternating blocks of 37 rows. The uploaded network imitates each teacher at the rows that only the other has seen,
so no logged setpoint is a target at its own state. That holds for `behavior` and for the cloned `policy`. The site's own rollouts keep a behavior model of all rows, which never leaves it.

**Options not taken.**

- A minimum of 4,000 rows would not have helped.
- Excluding isolated rows needs a distance and a threshold. In a small log with 16 observations every row is isolated, and the network memorizes ordinary rows too.
- Fitting to means over 16 neighbors needs neighbors, which such a log lacks as well.
- Clipped and noisy gradients would need per-row gradients in the training kernels.

**Cost.** Two more fits of the behavior model and of the cloned policy, about 0.2 s per run.

**Limit.** This is no differential privacy. A row still moves the teacher near its state, and so the targets of its neighbors in the other fold. The critics are fitted to
the dynamics model's gradients, so they show a rare state's marginal cost, but no setpoint.

**Tests.** `test_uploaded_network_does_not_reveal_the_setpoint_of_a_single_row`, `the_uploaded_networks_do_not_reveal_the_action_of_an_isolated_row` and
`the_uploaded_networks_do_not_memorize_a_small_log_with_many_observations`.
