# An uploaded network memorizes an unusual row (J26, open)

**Known issue (leaks and access).** A network that is trained on a small log can memorize an unusual row, so a node can estimate
its setpoint. This showed with 4,000 rows, and not with 40,000.

Found by a reader of the journal of release 0.2.0.

**Symptom.** A log has random setpoints from 400 to 600, and one row with a level far from all others. Asked at that level, the
uploaded `behavior` network returns the row's setpoint. Its errors at three sites, from one run each:

| Rows | Errors |
|---|---|
| 289 | 0.8, 2.3, 3.1 |
| 4,000 | 0.9, 6.1, 68 |
| 40,000 | 46, 92, 101 |

**Cause.** No other row constrains the network there. The reader needs the row's state, which `coverage` bounds.

**Options.** Raising the minimum from 256 to 4,000 rows would not have helped. Clipped and noisy gradients bound a row's influence,
but would have to cover the behavior model, the cloned policy and the critics, and their cost to the policy must be measured.
That was not tried.

**Test.** `test_uploaded_network_does_not_reveal_the_setpoint_of_a_single_row`, which is expected to fail.
