# A reference command that scores everything lower gets every round refused (open)

**Known issue (stalls and crashes).** If a reference command starts to score everything lower without a change of its files, as on
a new leader with another simulator build, the run keeps the earlier scores. It can then miss a better release, and refuses its
remaining rounds after a fall of over 2%. A command that is already faulty when the run scores its baselines, but exits with 0, is
trusted.

**Found by** a tester of the core, as a lead.

**How it showed.** After an unwatched input lowered all scores from 100 to 90, a candidate as good as its parent was refused. A failover to a machine
with another build of the simulator has that effect. The next run scores its baselines again. No worse policy is published.
After a fall of 1%, a better candidate is published but not released.

**Cause.** `confirm_baselines` scores the parent again only for a candidate that passes.

**Why it is open.** Scoring the parent after a refusal too would lower the baselines whenever the command has a temporary fault that depresses every score,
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
