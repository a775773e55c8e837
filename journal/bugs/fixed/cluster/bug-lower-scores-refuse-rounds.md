# A reference command that scores everything lower gets every round refused

**Found by** a tester of the core, as a lead.

**How it showed.** After an unwatched input lowered all scores from 100 to 90, a candidate as good as its parent was refused. A failover to a machine
with another build of the simulator has that effect. The next run scores its baselines again. No worse policy is published.
After a fall of 1%, a better candidate is published but not released.

**Cause.** `confirm_baselines` scores the parent again only for a candidate that passes.

**Open in 0.3.0.** Scoring the parent after a refusal too would lower the baselines whenever the command has a temporary fault that depresses every score,
and a fault that gives all policies one score would then pass any candidate. Limiting that to the first round of a new leader keeps the risk.

**Failed attempt.** Commit e677e42 scored the parent after every candidate, and took new baselines after a repeatable fall, unless the version's new score
equalled the candidate's. A tester of that fix found a regression, `faulty-command-releases-worse-policy`. A simulator lost its data during a run, and gave each policy
-5000 plus an action cost or noise. The scores differed, so the fall counted, and 2% of the new baselines exceeded every difference between policies.
In 4 of 4 runs, versions of quality 603 to 648 were published after one of 1000, and the release fell to 612 (642 with noise).
We undid that part, since a refused night costs less than a worse release. `faulty_command_does_not_lower_the_baselines` has the case.
A bound on the fall was not tried: a fault within the bound would still pass.

A command that is already faulty when a run or a new leader scores the baselines is trusted, as in every earlier build. Its scores equal those of a deliberately changed command.
The expected failure is `command_that_is_faulty_from_the_start_of_a_run_releases_no_worse_version`.

**Expected failures.** `candidate_that_equals_its_parent_is_published_after_all_scores_have_fallen` and `small_fall_of_all_scores_does_not_keep_a_worse_release`.

## Final fix

With the [task bundle](../../../decisions/cluster/task-bundle.md), no baseline moves. A leader that cannot reproduce the parent's published score passes the leadership to a replica that can:
`leader_whose_scores_have_changed_neither_refuses_nor_passes_a_candidate`. If none can, the rounds are refused and the next run fails, each with that cause, because a faulty simulator
and a deliberately changed one give the same scores. `tasks activate` declares the change deliberate.
`changed_simulator_stops_the_runs_until_an_activation_records_a_new_start` replaces the three expected failures: the faulty command releases nothing, and after a fall of 1% the better version is released.
