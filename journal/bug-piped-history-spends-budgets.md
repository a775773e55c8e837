# History that was piped into `advise --live` spent the plant's budgets

**Found by** a tester of the site's tools. A regression against 0.2.0.

**Symptom.** After 30 days of history in which the own controller violated a constraint for 30 minutes a day, all 2,016 steps of the first live week got
"the violation budget is spent". 150 ordinary days spent the yearly loss budget, and a cheap history left a credit.

**Cause.** [Discarding a history](bug-live-dry-run-vetoes-policy.md) restored the advised periods and the trial's blocks, but kept the supervisor, which had
charged the own controller's losses and violations to advice that never reached the plant.

**Fix.** The warm-up's copy of the advisor observes each row without advice. Discarding the history takes its supervisors, and tells them of the newest step's advice
where that stays on record. The history's violations still start a fallback.

**Rejected on paper.** Restoring the initial supervisor would never charge a delayed feed that starts a process for each row.

**Tests.** `piped_history_counts_as_the_own_controllers_in_the_budgets`, and for that feed `a_delayed_feed_with_a_process_for_each_row_is_charged_for_its_advice`.

**Cost.** The policy is evaluated twice for each row of a warm-up. The answers to the history itself can still name a spent budget.
An accelerated simulation whose rows do not show the advised setpoints is history too, so it spends no stored budget.
