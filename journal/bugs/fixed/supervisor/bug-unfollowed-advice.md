# Ignored advice widened the trust region

Cases: `trial-moves-unfollowed-advice`. **Found by** a tester of release 0.2.0.

**How it showed.** At five plants that never followed it, the advice moved from 4 K to 6 or 7 K off the heating curve, also under
the supervisor.

**Cause.** The operators' own variation counted as use of the region.

**Fix.** A radius grows beyond its initial size only while the setpoints in force track the granted offsets. Independent setpoints
miss them by at least their size on average. The advice now stays near 3 K.

**Test.** `operators_who_vary_their_setpoint_and_ignore_the_advice_widen_no_trust_region`.

**Cost.** A plant that follows under a quarter of the advice keeps the initial region.
