# `78 < supply < 82` was always true

Case: `chained-comparison-always-true`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** As `running` it kept 1,999 transitions instead of 477. As a constraint it could never be violated.

**Cause.** exmex compares the first comparison's 0 or 1 with the next operand. It also accepts `* a b`.

**Fix.** Both are refused, and the error gives the product of two comparisons. Giving the chain its mathematical meaning was rejected:
the task's hash would stay, while old and new sites computed different values.

**Test.** `invalid_expressions_are_refused`.

**Cost.** A task with such an expression must be corrected before the upgrade.
