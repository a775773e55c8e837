# `control` reported false violations of a constraint with `lag` (control-poll-doubles-lagged-constraint)

Found by a tester of the plant's side.

**Symptom.** A load of 10 to 11, computed from a meter's difference, was reported as 16.3, above its bound of 15. The plant stayed in
the fallback.

**Cause.** Each poll had its step's start as its time, so `lag(x, 1)` was between one and two steps old. `running` was affected alike.

**Fix.** A poll is evaluated on a copy of the steps' history twice: as the current step's row, and as the next step's. The true lag
lies between the two, so an expression with history fails only if it does in both.

Two alternatives were rejected without a run. Skipping such constraints between steps would also skip a limit that depends
on a daily mean. Looking up the poll one step earlier would find the worst jitter of a meter that updates once a minute.

**Test.** `difference_fails_between_steps_only_if_it_does_over_one_step`.

**Cost.** A small violation of a difference is found at the next step, as by `advise`, and not within one poll.
