# An offset's absolute ramp ignored its base between grid times

Cases: `offset-ramp-ignores-base-off-grid`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** With jittered or one-minute live rows, a setpoint with a ramp of 0.5 K per step moved by up to 1.34 K.

**Cause.** Without a predecessor within the tolerance, the current base was taken for the previous one. Within a step, `hold_setpoint`
held the offset, so the absolute setpoint followed the base.

**Fix.** The ramp starts on the base of the row before, whatever its distance up to 1.5 steps. Within a step, the offset cancels the base's
change. That alone could exceed a ramp on the offset itself, so `limit_step_change` keeps all advice of a step within both ramps from the
step's origin.

**Test.** `a_held_absolute_setpoint_does_not_follow_its_base`, `an_offsets_absolute_ramp_holds_between_grid_times`.

**Cost.** The supervisor's state has one more field, which older releases ignore. After a longer gap, the ramp starts on the current base.
