# A policy file overrides an operator's reaction to a fault (open)

**Known issue (harm to a plant).** A policy file that runs by itself overrides an operator's reaction to a fault. Run it through
`advise` or `control`.

Found by the developer of the [site policies](../../decisions/learner/own-log-policies.md).

**Symptom.** A file that runs without `advise` or `control` added up to 1.24 points of violations after a fault. On the test plant, an operator
compensates an unlogged heat loss with 3 K. The file removes them, and 96 of 100 steps violate the customers' bound.

**Cause.** The file has no memory, and the operator's setpoint is not among its inputs. `advise` and `control` yield once that leaves its logged
range.

**State.** No fix has been attempted.

**Expected failure.** `policy_file_keeps_an_operators_compensation_for_a_fault`.
