# A pinned action overrode the operator

Cases: `pinned-action-overrides-operator`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** An operator started a boiler that was off throughout the log, and advice switched it off again.

**Cause.** The check of the own controller's setpoints was disabled for an action with one allowed value.

**Fix.** The calibration has the logged setpoints' extremes, and the check uses them relative to the pinned value.

**Test.** `an_operator_keeps_control_of_a_pinned_action`.

**Cost.** One more optional field in the calibration.
