# A reference command that scores everything lower gets every round refused

**Found by** a tester of the core, as a lead.

**How it showed.** After an unwatched input lowered all scores from 100 to 90, a candidate as good as its parent was refused. A failover to a machine
with another build of the simulator has that effect. After a fall of 1%, a better candidate was published but not released.

**Cause.** `confirm_baselines` scored the parent again only for a candidate that passed, and looked only for rises.

**Fix.** It scores the parent again after every candidate. A repeatable fall that changes a comparison gives new baselines, as a rise does.

A temporary fault can give all policies one score, which would pass any candidate. So a fall counts only if the version's new score differs from the candidate's,
and the candidate's own score then repeats. A candidate whose score equals its parent's new one exactly is therefore still refused: no score tells that case from the fault.

**Tests.** `candidate_is_compared_with_its_parents_current_score_after_all_scores_have_fallen`, `small_fall_of_all_scores_does_not_keep_a_worse_release` and
`faulty_command_does_not_lower_the_baselines`. They replace an expected failure whose command printed 90 for every policy, which is that fault.

**Cost.** One more call of the command for each refused candidate, or two under noise.
