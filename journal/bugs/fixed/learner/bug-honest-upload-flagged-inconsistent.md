# An honest plant in a mild climate was flagged as `inconsistent_upload`

Case: `honest-upload-flagged-inconsistent`. **Found by** a tester of a year's operation.

**Symptom.** One of five plants had a steadier climate, and all operators varied their setpoints more in the cold. That plant was flagged, with a magnitude of 28 to 33 against a threshold of 3.

**Cause.** The magnitude is the gradient times the logged action's standard deviation at the fleet's states. The behavior model extrapolates the logarithm of that deviation, up to a factor of 403.

**Fix.** At a state beyond the site's log, the deviation counts for at most the fleet's. An inflated gradient is flagged as before.

**Test.** `a_deviation_that_grows_beyond_the_log_is_not_inconsistent`.
