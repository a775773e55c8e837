# A policy could turn on a switch that was never on

Cases: `unused-switch-turned-on`, `pinned-action-blocks-control`. **Found by** a tester of release 0.2.0.

**How it showed.** A boiler that was out of service was advised on in 6,000 of 6,000 rows. A pinned action kept `control`
inactive.

**Cause.** The logged maximum was raised to `min + step`. The first case passed on the newer code only because a plant no longer
adopts on its peers' evidence. An action with one allowed value counted as absent.

**Fix.** The logged maximum binds. That pins the switch, so a pinned action that the log has now gets its value.

**Test.** `a_switch_that_was_never_on_stays_off`, `an_action_with_one_allowed_value_gets_it_unless_the_plant_lacks_the_actuator`.

**Cost.** To try such a switch, a plant must log it on once.
