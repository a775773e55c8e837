# A constant setpoint made a dry run look followed

Case: `dry-run-with-constant-setpoint`, another form of [live-dry-run-vetoes-policy](bug-live-dry-run-vetoes-policy.md). **Found by** a tester of that fix.

**How it showed.** The log of a plant with two setpoints, one constant, was piped through `advise --live`. All of its 667 hours were stored as advised.

**Cause.** Each setpoint voted on whether the plant follows the advice. The constant one cancelled the ignored one in each row, so one chance match decided.

**Fix.** Advice that repeats the setpoint in force counts only in a row in which no other setpoint votes. Requiring all setpoints to match was
rejected: a plant that follows two of three would lose its record.

**Test.** `a_constant_setpoint_does_not_make_ignored_advice_look_followed`.

**Cost.** None.
