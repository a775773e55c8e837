# Pages and messages that misled

**Found by** testers of the pages, in Chromium, and of the manual.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Healthy plants and unused invitations displaced flagged plants, and the dashboard counted more plants than `status` | One list, by name | Flagged plants are first. Those that only refuse their policy have their own line | `test_plant_with_opposite_effects_needs_attention`, `test_dashboard_names_missing_sites_…` |
| A plant's page had two violation rates for its own controller | Only one was weighted to the policy's seasons | `get_baseline_weight` serves both | `a_single_constraint_has_the_savings_rate_in_the_baseline_blocks` |
| A building's policy was drawn as a flat 20 degC | It was evaluated in the logged, overheated rooms | The curves keep the limits at which the feedback settles | `test_a_buildings_curve_is_that_of_the_settled_building` |
| No page said what a candidate waits for | | The release's card does | `tests/test_staged_pages.py` |
| The saved `plant.html` showed a withdrawn policy as adopted | Only `local` wrote it | `pessimist policy` writes it again | `test_cancelled_night_leaves_current_pages_and_no_dead_link` |
| A stalled run was "Running" in the lists of runs and tasks | Only the overview's card looked at the round | All three do | `test_dashboard_names_missing_sites_…` |
| An open round's missing plants were "not recorded", and a search for "excluded" found nothing | | They are listed | `test_open_rounds_page_names_the_missing_plants` |
| A revoked plant was "on trial", and a trial without a figure had a dash | The last heartbeat was shown as it was | Both say so | `test_revoked_plant_runs_no_policy_and_a_trial_without_a_figure_says_so` |
| `status` and `sites list` gave a release to plants that had not adopted it | | A column `adoption` | The same |
| With two tasks, the first one's pages and all tabs named no task | | They do | `test_each_task_has_its_own_pages_…` |
| The outage banner had addresses without names | It showed the client's error | It adds the names | `test_dashboard_names_missing_sites_…` |
| `check-log` accepted limits that exclude the log | | A warning | `test_check_log_warns_of_limits_that_exclude_most_of_the_log` |
| A backup into another site's directory advised restoring that site | The header was not read | The error names the site | `test_backup_into_another_sites_directory_names_that_site` |

Only the wording changed for these, without a test: a run's "best" version, which is the selected one; the scales of the fleet check in `versions list` and `runs show`; the subject of the score in `status`;
a period's headline that is not significant, and its site-days; a paused replica's time without a reply, which is the request's; a declined plant that lacks clearance; and the remedies of a rise of violations, `savings` and `policy show`.
