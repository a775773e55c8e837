# A constraint's sensor that drifts or loses gain hides violations (open)

**Known issue (harm to a plant).** If a constraint's sensor loses gain or drifts while the demand rises, advice spends a margin that does not exist. A simulated plant
violated its constraint in 28 to 40% of the steps, unnoticed. Calibrate these sensors regularly.

**Found by** a [second reader](../../measurements/second-reading-of-import-gate-and-smoother.md#the-supervisor). A stuck sensor, or a drift under constant demand, caused no violation.

**Cause.** The supervisor infers a drift from a margin that is larger under the own controller than the log shows. A higher demand cancels that rise, and a lower gain
causes none. A drift that equals the rise of the demand leaves the log of a healthy plant. A lower gain does not: the reading responds less to the setpoint, which nothing checks.

**Next.** Compare the margin's response at each switch of control with its earlier response, and divide the margin's change by their ratio.

**Expected failure.** In `a_sensor_whose_gain_falls_hides_no_violations_after_the_demand_rises`, 5,057 of 6,048 steps violate the constraint, some before the demand rises.
