# A long-layout live feed broke the ramp

Cases: `live-long-ramp-from-previous-step`, `live-long-reward-sum-hides-loss`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** With the sensors' lines first and a ramp of 1 K per step, 129 of 399 setpoints exceeded it, by up to 9 K.
With a summed reward after the sensors, a trial lost 10.8% of a fortnight's cost, against 2.6% with wide rows.

**Cause.** A row was answered once it had its sensors. The setpoint and the reward that followed were taken for the outcome of the
next step, so a ramp started from a value that was one step old, and one summand stood for a step.

**Fix.** A row also waits for the setpoints and the reward that earlier rows had, and for a required setpoint with a ramp. A value
that still comes late completes the step that its row ends, and an unknown setpoint or sum stays unknown. No row waits for a rate that is
logged only in some steps, or for a held setpoint that changes after the sensors' time. The case with `hold_seconds` was fixed
with [live-differs-from-shadow](bug-live-differs-from-shadow.md).

**Tests.** `a_long_row_waits_for_the_setpoint_in_force_and_the_reward`, `a_summed_reward_covers_one_step_in_any_layout_and_at_any_intervals`,
`no_row_waits_for_a_later_change_of_a_held_setpoint_or_for_an_occasional_reward`, and both orders of lines in the property test of
`row_agreement.rs`. `live_setpoints_belong_to_the_previous_step` asserted the old meaning for a long layout, and now asserts that of wide rows.

**Cost.** A feed that waits for the advice, and then sends its setpoint under the sensors' timestamp, gets no answer until a later
time: its lines are the same as those of the case. It must send the setpoint in force. A row that lacks an expected tag is answered late.
