# A new policy's first version skipped the 2% gate

Cases: `new-policy-skips-gate`, `changed-task-skips-gate`. **Found by** two testers of the unreleased 0.3.0.

**How it showed.** A second night with other `policy_widths` published an untrained version 4.8% below its parent on the same check, and
the gate then compared with that. After the first fix, a parent of -631 was still followed by -1355 for a wider action range, and by -1620 for
a newly optional observation or a short outage of the check.

**Cause.** Other widths or another task started from an untrained version, which `publish_initial_version` does not gate. A wider range
exposed outputs that had been clamped, and so never fitted.

**Fix.** Gating that version would refuse every such change, so the policy is kept instead.

- Other widths no longer start a new policy. The merge fits a network of the new widths to the parent, takes its step, and submits an ordinary
  candidate. On a generated fleet of six plants, changes to `[96, 96]`, `[32]` and `[64, 64, 64]` lost 0.7%, 0.1% and 0.4% with that step.
- A changed task's first version holds the previous policy, unless the untrained one scores as high. Under the fleet check, which has no
  evaluators yet, it does so whenever the objective is the same.
- Observations may be added, reordered or made optional, and new inputs get weights of 0. With three added observations, the next night's shared
  policy cost 0.5% to 5.8% less than from an untrained start, on five generated fleets of five plants.
- A narrower range clamps the policy. Under a wider one, the model keeps the old limits until a gated update, which widens them
  [by less after each refusal](bug-wider-range-refused-forever.md). On the second tester's task, a full step lost 31% and was refused.
- If the check fails on the previous policy, that is dropped only if it fails again after the untrained model has got a score.

## What stayed open in 0.3.0

Each had an expected failure in `crates/coordinator/tests/cluster/changed_tasks.rs`. A task's first version is never released.

| Change | Attempt, or why none can work | Test |
|---|---|---|
| A narrower range, or other steps | The clamped policy starts, and can be over 2% lower. In `narrowed-range-never-released`, the parent scores -1.755 and no permitted policy above -1.85. Only refusing the task would keep the 2%. Finer steps could keep the old grid, which is not built. | `range_that_excludes_the_best_actions_keeps_the_score` |
| A new or narrower constraint | Inheriting was built and removed. Under a command that ignores the constraint, the night released the violating policy again: a mean setpoint of 74.2, where an untrained start gave 78.3. The fleet check gave 77.3 and 79.0. | `new_constraint_keeps_the_score` |
| Another reward, input, discount or step under the fleet check | Inheriting was built and removed. After a corrected reward, 30 rounds gave costs of 112.0 and 134.9 on two fleets, and an untrained start 107.2 and 134.5. The first lost to the best operator. The evaluators that could choose arrive after the first version. | `fleet_check_keeps_the_policy_for_another_objective` |
| A removed or redefined observation, or other actions | The new check cannot run the previous policy, so that has no score to compare with. | `removed_observation_keeps_the_score`, `added_action_keeps_the_score` |

**Tests.** The rest of that file, `first_version_with_other_policy_widths_must_pass_the_gate`, `other_policy_widths_keep_what_the_policy_has_learned`,
`changed_task_starts_from_a_better_previous_policy_unless_it_forbids_that`, `first_version_of_a_task_with_a_narrower_limit_is_within_two_percent_of_its_parent`,
`inherited_policy_learns_to_use_a_wider_action_range`.

**Cost.** Other widths, and most changes of a task, no longer restart the learning. Widths that cannot imitate the policy within 2% are refused in
every round, and the release stays. A changed task takes one more call of the check. A model has one more optional field, which 0.2.0 ignores.

**The fault test's checker** took every first version of a task for untrained, so the `fleet` campaign failed once that version held the previous policy. It now
gates the next version against that policy's true score, which is stricter. Such a manifest still has the fleet check's placeholder, -1.

## Final fix

Scores of two tasks are not comparable, so the first version of a changed task or check is a recorded [new start](../../../decisions/cluster/task-bundle.md). It has the kind `initial` and no
`parent_score`, the lists call it a new start, it cannot be released, and the earlier release stays. A changed check had no such record before.
`change_that_the_previous_policy_cannot_follow_is_a_new_start_that_is_never_released` replaces the expected failures, which asked for a score that no permitted policy has.
