# The regression scenarios of 0.2.0 and 0.3.0 on release 0.4.0

Testers of those releases left 164 scenarios, which drive the real binary and are not in this repository. A reader who wrote none of the code ran
them on development builds of e3fda24b and, in a first pass, of a slightly earlier commit, three at a time on a saturated machine, with `PESSIMIST_CLOCK=feed`. **None showed a regression.**
Their controls, which omit the trigger, were not run. Instead, the output of the passing scenarios was read: six passed without reaching their trigger, and count as adapted.

| Release | Group | Scenarios | Pass as written | Pass with an adapted set-up | Only an equivalent test |
|---|---|---|---|---|---|
| 0.2.0 | agent | 21 | 12 | 7 | 2 |
| | control | 22 | 21 | 0 | 1 |
| | coordinator | 13 | 8 | 5 | 0 |
| | history | 7 | 6 | 0 | 1 |
| | import | 29 | 27 | 2 | 0 |
| | nightly | 17 | 16 | 0 | 1 |
| | operator | 22 | 6 | 12 | 4 |
| 0.3.0 | cluster | 2 | 2 | 0 | 0 |
| | import | 9 | 9 | 0 | 0 |
| | operator | 9 | 7 | 2 | 0 |
| | plant | 9 | 9 | 0 | 0 |
| | scale | 4 | 3 | 1 | 0 |
| Total | | 164 | 126 | 29 | 9 |

`trial-moves-unfollowed-advice` passes, but proves less than it did. Ignored advice now starts up to 23 K from the heating curve, against 3.7 K in 0.3.0, since the trust region opens toward a
[constraint's limit](../../docs/constraints.md). `plant_operators_who_vary_their_setpoint_and_ignore_the_advice_widen_no_trust_region` also has a task without a constraint.

## Only an equivalent test

The first two report their bug, because the intended behaviour has changed. The others fail in their set-up.

| Scenario | Why it does not pass | Equivalent test |
|---|---|---|
| `failed-renewal-hides-certificate-expiry` | It reads the read-only directory's certificate, but the renewed one is now in `data_directory`. The agent connected after the expiry | `test_certificate_that_cannot_be_stored_is_reported_and_not_counted_as_renewed`, `test_agent_with_read_only_credentials_outlives_their_certificate_until_they_are_replaced` |
| `running-agent-never-recovers-lost-directory` | The agent rejoins, but the policy [now needs `policy resume`](../decisions/site/site-lease.md). 0.3.0 installed it unasked | `test_running_agent_holds_releases_and_rejoins_after_losing_its_directory` |
| `live-lag-of-action-off-by-one` | It needs `control` to decline a setpoint of 62, which is now answered | `test_live_advice_equals_that_of_control_after_an_operators_setpoint` |
| `old-exclusion-revived-fork` | Exclusions and `nodes resume-without` are deleted | `old_disk_loses_nothing_whichever_replica_was_unreachable`, `old_disk_and_removed_replica_form_no_quorum`, `test_rebooted_majority_waits_for_the_silent_replica_and_loses_nothing` |
| `reference-children-survive` | The sandbox hides the files through which it signals | `simulator_does_not_survive_a_killed_caller` |
| `check-replaced-during-run` | Replicas have no script to edit, and the sandbox hides its record of scores | `run_keeps_its_check`; `check-edited-during-run` passes |
| `rollback-fails-during-upgrade` | It mixes replicas of 0.1.0 with new ones, which is no longer supported | `test_next_night_continues_the_chain_and_can_be_rolled_back` rolls back after the upgrade |
| `rollback-revives-version-after-upgrade` | It upgrades one replica at a time | `rollback_skips_what_a_rollback_of_version_1_undid` |
| `upgrade-drops-column-consent` | The same | `test_directory_of_release_0_1_0_shares_only_the_columns_that_it_trained_on` |

## Pass with an adapted set-up

No assertion was changed, but see the note on the drill. An asterisk marks the six that passed as written without reaching their trigger. Each test covers the same rule, often in a smaller setting.

| Scenario | Adaptation | Test |
|---|---|---|
| `no-daily-derivation-after-outage-in-run` | `meter_verified` in a fleet of one | `a_run_or_a_download_that_never_ends_does_not_stop_the_daily_refresh` |
| `policy-show-hides-veto-under-hold` | The same | `later_verdict_on_a_held_release_is_reported` |
| `stale-analysis-after-columns-change` | The same, and `tasks activate` | `a_task_that_differs_only_in_its_columns_gets_its_own_analysis` |
| `new-column-mapping-breaks-installed-policy` | `tasks activate` | `test_tag_for_the_next_task_keeps_the_installed_policy_and_a_rollback_working` |
| `cost-leaks-after-tag-rename` | `tasks activate`; `shared_columns` stays in `site.toml` | `test_cost_column_stays_private_under_its_new_tag` |
| `withdrawn-release-installed-after-slow-download` * | `shared_columns` stays in `site.toml` | `test_release_whose_download_outlasts_its_withdrawal_is_not_installed` |
| `upload-holds-exact-log-row` | `tasks activate`; reads uploads from segments | `test_state_summaries_of_a_small_log_hold_no_row` |
| `one-upload-panics-every-merge` | Reads uploads from segments | `scoring_refuses_a_first_policy_whose_actions_overflow` |
| `worker-evicted-by-nodes-add` | The same | `uploads_move_off_a_worker_before_an_admission_replaces_it` |
| `plant-page-denies-price` * | The same | `test_plant_page_admits_that_an_upload_summarizes_an_observed_price` |
| `check-edited-during-run` | `tasks activate` during the run; `sandbox.allowed_paths` | `run_keeps_its_check` |
| `hung-check-exceeds-two-timeouts` * | `sandbox.allowed_paths` | `driver_does_not_repeat_a_failed_check` |
| `reference-command-outlives-replica` | The same | `simulator_does_not_survive_a_killed_caller` |
| `init-guesses-wrong-unit` * | The template of 0.2.0, which asks for no prices | `test_a_unit_that_the_range_does_not_settle_is_a_question_and_gives_no_limit_example` |
| `init-hold-corrupts-jittered-log` * | The same | `test_draft_uses_each_row_of_a_jittered_log_once` |
| `check-log-misses-unshared-column` * | Removes the column that `enrol` now lists | `test_enrol_lists_the_tasks_columns_and_check_log_names_any_other` |
| `snapshot-loop` | Registers 1,000 sites a request, since batches of 10,000 got a 503 on the saturated machine. The follower caught up in 100 s | `leader_keeps_the_entries_after_a_snapshot_until_its_receiver_has_them` |
| `recopied-node-reverts-task` | `tasks activate` | None is needed: a node's directory no longer selects the task |
| `release-after-restore-removes-policy` | `tasks activate` and `recover` | `test_release_whose_task_the_restore_lost_keeps_its_policy` |
| `backup-overwrites-complete-history` | `recover` | `test_backup_is_not_replaced_by_a_cluster_that_has_only_its_manifests` |
| `override-guard-fails-open` | The same | `test_recovery_continues_from_the_last_replica_without_its_merge_state` |
| `override-on-empty-replica` | The same | None has a replica that was started on an empty disk as SOURCE |
| `restore-drill-destroys-cluster` | The same; see below | `test_recovery_with_only_the_root_refuses_a_working_cluster` |
| `restore-ignores-later-sites` | The same | `test_restore_recovers_the_versions_of_a_site_that_enrolled_after_the_backup` |
| `restore-installs-withdrawn-release` | The same | `test_site_that_was_offline_gets_the_withdrawal_that_the_backup_lacks` |
| `second-restore-adopts-abandoned-branch` | The same | `test_each_forced_recovery_uses_new_version_numbers` |
| `restore-on-two-replicas-splits-cluster` | Three calls of `recover`, each copied to all replicas, without the limit of one second | `test_repeated_recovery_keeps_the_revocations_of_both_earlier_epochs` |
| `restore-revives-revoked-token` | `recover`; waits for a release instead of `revocations.bin` | `recovery_invalidates_unused_tokens_and_refuses_an_earlier_epoch` |
| `run-hangs-after-override` | `recover` with the two remaining replicas | `test_recovery_continues_from_the_last_replica_without_its_merge_state` |

The drill failed in one of its first two runs, since its new replica had a `consensus.discarded`. The drill had been refused, and was not the cause: a new node that polls before `nodes add`
counts as removed, and at its admission discards a state that is still empty. Without any drill, 4 of 12 new nodes did so, and 0 of 6 under 0.3.0. It costs a second and a misleading warning.
The scenario now deletes that directory before the drill. No second reader has checked this change.

## Released formats

| Stored by | 0.1.0 (8f6ed58) | 0.2.0 (85c7974) | Ledger version 3 (9dd7eef) | 0.3.0 (ec42743) |
|---|---|---|---|---|
| A replica | Fixture | Fixtures | Ledger tests; by hand | Fixture; by hand |
| A cluster's backup | Fixture | Fixture | Ledger tests; by hand | Fixtures; by hand |
| An agent | Fixture | Fixture | By hand | Fixtures; by hand |
| A site's backup | Did not exist | Did not exist | By hand | By hand |
| The supervisor and a trial | Did not exist | **Only the types were compared** | By hand | `the_states_of_format_version_1_are_continued`; by hand |
| `control` | Did not exist | `a_pending_row_of_version_0_2_0_opens` | By hand | By hand |
| `local` | Fixture, added after 0.4.0 | Fixture, added after 0.4.0 | By hand | Fixture; by hand |

The fixtures are in `tests/fixtures`, and `tests/operations/test_upgrade.py` opens them. The ledger tests apply each version's rules with today's types. No fixture has had a rotation, and
the test of that record's layout was deleted in b2498ee0, so `record_of_the_rotated_keys_is_unchanged` is restored.

By hand, with each of the two builds:

- Three replicas, a worker and four sites went through a restore, a rotation, a withdrawal, a revocation, a suspension, a schedule and a hold. The exported ledger and the sites' statuses were equal after the upgrade,
  and again after `recover` from the earlier backup. The audits and the next run passed. That backup of 9dd7eef has no task, so it needs `--task`.
- A site that was restored from its earlier backup had the same policy file, hold and number of receipts, and its policy gave advice.
- After `local` and a trial of 15 days, the saving of the earlier build was measured again; for 0.3.0, every figure was equal. Advice and the next night continued, with the earlier ledger and blocks.
- `control` continued the policy, the supervisor's state and the pending row, and import read all 599 recorded rows.

## On the last code

On 25828240, 149 scripts passed: the scenarios above that pass and have a script, and three checks of 0.3.0's files. `snapshot-loop` and the import cases without a script were not repeated.

`restore-drill-destroys-cluster` now deletes the empty state that a new node may discard before `nodes add`. A second reader accepted that: it precedes the drill, so the drill's own discard is still found.
