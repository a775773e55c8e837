# A constraint's sensor that lost gain hid violations

**Found by** a [second reader](../../../measurements/second-reading-of-import-gate-and-smoother.md#the-supervisor). A simulated plant violated its constraint in 28 to 40% of the steps, unnoticed.

**Cause.** A drift was inferred only from a larger margin under the own controller. A lower gain causes none there.

**Fix.** `supervisor/response.rs` fits the margin's response to the offsets at the switches of control. If the reading shows under half of that response while the fit predicts a violation, the
excess is discounted until a switch shows a normal response. That holds the reading where the true margin last ended, which stays right when the demand rises. Dividing by the ratio of the gains
would not, since a rise of the demand under advice looks like a restored gain.

**First attempt.** One gain for all conditions, a threshold of 70%, and no predicted violation. It passed the test, but true gains fall in summer. In replays of the year benchmark, seed 1, one `independent`
plant saved 3.6% instead of 16.2%, and the four fleets 4.78% instead of 5.15%. That run also omitted the expected loss. Switches are now weighted by their operating condition.

**Limits.** A drift that equals a rise of the demand leaves the rows of a healthy plant. So does a sensor that keeps over half of its gain, beside a plant whose true response has fallen as much.
A fault before the third switch is learned as normal.

**Test.** In `a_sensor_whose_gain_falls_hides_no_violations_after_the_demand_rises`, 5,057 of 6,048 steps violated the constraint, and now under 288.
