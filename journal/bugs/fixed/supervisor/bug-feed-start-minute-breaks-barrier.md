# A one-minute feed learned a wrong barrier unless it started at a multiple of the step

Case: `feed-start-minute-breaks-barrier`. **Found by** a tester of the plant's side.

**Symptom.** Started at minute 1, a trial learned an effect of 0.030 per K on a flow, against a true 0.012. The barrier drove the setpoint up to 10 K above the own
controller's, and the saving fell from 16.5% to 6.0%.

**Cause.** Steps count from the feed's first row, but the dither changed at multiples of its hold time, and so within a step. The supervisor paired each step's first
dither with the response to the next one.

**Fix.** A step's first row selects its dither. The same trial learns 0.0095 and saves 15.9%.

**Test.** `the_dither_of_a_step_is_that_of_its_first_row`.

**Cost.** In such a feed, the dither changes up to one step later.
