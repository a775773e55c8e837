# A log of one-step episodes could not train

Case: `one-step-episodes-cannot-train`. **Found by** a tester of release 0.2.0.

**Symptom.** If every row is terminal, `check-log` accepted the log, but every site failed with "the log has no transition". 0.1.0
trained on it.

**Causes.**

1. The safeguard model made no window from a one-row segment, and training needs that model.
2. With that repaired, two of four honest sites were flagged as `reversed_effect`. An episode's moving averages start at its first action, so
   in such a log they were copies of the action. The dynamics model divided the action's effect between them, with any sign for each part.

**Fix.** A terminal row alone is a window, and its action averages are 0. In the case's fleet no site is flagged, and six rounds lower the shared
policy's supply from the operators' 80 to 83 to 74.

**The site's file.** The safeguard model then still vetoed such a log, since it used only rows with a successor. If every row is an episode, each now counts by itself.
A first version overstated the gain several times, because it took the lag features of independent rows for the start of a response. A single step is its own steady state.

**Tests.** `one_step_episodes_with_a_clear_gain_are_not_vetoed`, which also compares the estimate with the true gain, `one_step_episodes_with_a_constraint_give_a_model_that_vetoes` and
`one_step_episodes_give_the_best_action_and_no_flag`.

**Limit.** A constraint's response shows in the next row, which such a log lacks. An action that is harmless and one that always violates give the same log, so with a constraint the file is still vetoed.
