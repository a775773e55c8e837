# A candidate that doubled the cost was never rolled back

**Found by** the developers' [test of staged releases](../../../decisions/cluster/staged-releases.md#tests).

**Symptom.** The candidate acted for one step, and the own controller for 12, for days. It was neither promoted nor rolled back, and blocked every later release.

**Cause.** Only an exhausted budget or more violations raised an alarm. The fallback after each sudden loss kept the budget from being spent.

**Fix.** Eight attempts in a row in one series, each of which a sudden loss ends within 12 steps, raise an alarm. A single wrong reading or a new price ends only the attempts around it.

**Tests.** `test_candidate_whose_every_attempt_ends_in_a_fallback_is_rolled_back`, and `only_consecutive_short_attempts_of_one_candidate_in_one_series_raise_an_alarm`.

**Cost.** The count begins again when `control` restarts. The rate of false rollbacks is still not measured.
