# An absolute ramp moved twice after a declined row

**Found by** a tester of the unreleased 0.3.0, who read the code.

**How it showed.** The plant takes an offset, with a ramp of 0.5 K per step on its absolute setpoint. After a row within the step that lacked the base's sensor, the setpoint moved by 0.82 K in that step.

**Cause.** The ramp starts on the base of the row before. That was unknown, so it took the base of one step earlier, and cancelled that change again.

**Fix.** It starts on the latest known base.

**Tests.** `a_declined_row_gives_an_absolute_ramp_no_second_move_in_its_step`. `a_declined_row_gives_a_ramp_no_second_move_in_its_step` shows that a ramp on the action itself did not have the bug.

**Cost.** None.
