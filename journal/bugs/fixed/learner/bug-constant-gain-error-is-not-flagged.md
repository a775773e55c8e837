# A meter's constant gain error is not flagged (a limit)

Two histories give the same log. In one, the meter reads 20% too much. In the other, it is right, and the plant's price is 20% higher. A rule that flags the first also
flags the second. Telling them apart needs a physical balance, which a task does not declare.

Each site divides its rewards by their spread, so a gain error of the whole reward changes neither its critic nor the shared policy. An error in one of several summed
meters shifts that site's trade-off between them, as another price would. [The manual](../../../../docs/method.md#diagnoses) states the limit.

**Test.** `a_constant_gain_error_changes_neither_the_flags_nor_the_policy` replaces the expected failure, which required a flag.
