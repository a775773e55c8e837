# A small constant, or an optional sensor far from zero, stops the training

Case: `small-site-constant-stops-training`. **Found by** a tester of the coordinator. Release 0.2.0 has it too.

**Symptom.** With an observation that is 0.002 at every plant, or between 0.00010 and 0.00013, no night released a policy. Among plants of different sizes, every merge panicked.
The same mistake affected an optional sensor that reads 20 to 21 and that half of the plants lack: the test fleet's speeds stayed at 0.48, instead of 0.25 and 0.75.

**Cause.** A site gives a constant or absent column a scale of at least 1, and its Gaussians keep a small variance there. `convert_components` dropped each Gaussian that was
beyond 30 of the fleet's standard deviations before it replaced those columns. So the next round had no states of that site.

**Fix.** The columns are replaced first. A constant that is itself that far from the fleet's mean still drops its site's Gaussians.

**Tests.** `a_small_constant_does_not_prevent_training` and `an_optional_observation_far_from_zero_is_learned_with_and_without_its_sensor`.
