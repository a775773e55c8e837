//! Replicas whose reference commands differ, although their files do not show which is current.

use std::fs;

use pessimist_ledger::{RefusalReason, Round, RunStatus};

use crate::harness::{Cluster, TASK_TEXT, wait_until};

/// Gives each replica a log of its own. The score is 100 unless `module.sh` sets another.
async fn start_cluster() -> Cluster {
    Cluster::start_with(3, 0, 1, |config| {
        config.task_directory = config.task_directory.join(&config.name);
        let script = "echo >> ../calls; score=100; test ! -e module.sh || . ./module.sh; echo $score";
        for (name, text) in [("task.toml", TASK_TEXT), ("check.sh", script), (&format!("{}.log", config.name), "")] {
            fs::write(config.task_directory.join(name), text).unwrap();
        }
    })
    .await
}

/// The first script is the leader's, whose index is returned.
async fn install_modules(cluster: &Cluster, scripts: [Option<&str>; 3]) -> usize {
    let leader = cluster.find_leader().await;
    for (config, script) in cluster.configs.iter().cycle().skip(leader).zip(scripts) {
        script.iter().for_each(|script| fs::write(config.task_directory.join("module.sh"), script).unwrap());
    }
    leader
}

async fn wait_for_baseline_score(cluster: &Cluster) -> f64 {
    let run = cluster.wait_until_opened(1).await.run;
    cluster.operator.get_run(run).await.unwrap().baselines.unwrap().previous_score
}

#[tokio::test]
async fn update_that_adds_or_removes_a_file_applies_beside_logs_once_a_majority_has_it() {
    let module = Some("score=200");
    for (scripts, expected_score) in
        [([None, module, module], 200.0), ([module, None, None], 100.0), ([module, None, module], 200.0)]
    {
        let cluster = start_cluster().await;
        install_modules(&cluster, scripts).await;
        cluster.start_run(1).await;
        assert_eq!(wait_for_baseline_score(&cluster).await, expected_score, "{scripts:?}");
    }
}

#[tokio::test]
async fn conflicting_checks_wait_for_the_replica_that_decides_the_majority() {
    let mut cluster = start_cluster().await;
    let leader = install_modules(&cluster, ["score=100", "score=200", "score=200"].map(Some)).await;
    cluster.stop_node((leader + 2) % 3);
    cluster.start_run(1).await;
    // Unless they are the comparison, two calls give the first version and the baselines.
    let read_calls = async || fs::read(cluster.directory.path().join("calls")).ok().filter(|calls| calls.len() >= 2);
    wait_until("the check has run twice", read_calls).await;
    cluster.start_node((leader + 2) % 3);
    assert_eq!(wait_for_baseline_score(&cluster).await, 200.0);
}

#[tokio::test]
async fn logs_and_rounding_errors_do_not_stop_a_run_while_a_replica_is_down() {
    let mut cluster = start_cluster().await;
    let leader = install_modules(&cluster, [None, Some("score=100.1"), None]).await;
    cluster.stop_node((leader + 2) % 3);
    cluster.start_run(1).await;
    assert_eq!(cluster.complete_round(1).await.version, Some(1));
}

#[tokio::test]
async fn rounding_errors_in_a_score_of_zero_do_not_stop_a_run_while_a_replica_is_down() {
    let mut cluster = start_cluster().await;
    let leader = install_modules(&cluster, [Some("score=-1e-9"), Some("score=2e-9"), None]).await;
    cluster.stop_node((leader + 2) % 3);
    cluster.start_run(1).await;
    cluster.wait_until_opened(1).await;
}

/// Only one replica still has the check of the last run. It fails once for each file in `outages`.
async fn assert_last_used_check_scores_the_run(outages: &[&str]) {
    let cluster = start_cluster().await;
    let current = "score=200; ! rm ../outage || exit 1; ! rm ../second-outage || exit 1";
    install_modules(&cluster, [Some(current); 3]).await;
    for config in &cluster.configs {
        fs::remove_file(config.task_directory.join(format!("{}.log", config.name))).unwrap();
    }
    cluster.start_run(1).await;
    cluster.operator.cancel_run(cluster.wait_until_opened(1).await.run).await.unwrap();
    install_modules(&cluster, ["score=100", "score=150", current].map(Some)).await;
    outages.iter().for_each(|name| fs::write(cluster.directory.path().join(name), "").unwrap());
    cluster.start_run(1).await;
    assert_eq!(cluster.complete_round(2).await.candidate_score, Some(200.0));
}

#[tokio::test]
async fn leader_waits_for_the_only_current_replica_if_that_cannot_lead_at_once() {
    assert_last_used_check_scores_the_run(&["outage"]).await;
}

#[tokio::test]
async fn failed_call_on_the_only_current_replica_does_not_keep_the_outdated_check() {
    assert_last_used_check_scores_the_run(&["outage", "second-outage"]).await;
}

#[tokio::test]
async fn failed_call_on_any_replica_does_not_skip_the_comparison_of_scores() {
    let failure = "test -e ../called-${PWD##*/} || { touch ../called-${PWD##*/}; exit 1; }";
    let [old, new] = [100, 200].map(|score| format!("score={score}; {failure}"));
    // The comments make all digests differ, so that only the scores show the majority.
    for scripts in [[old.as_str(), "score=200 # b", "score=200 # c"], ["score=100", &new, &format!("{new} # c")]] {
        let cluster = start_cluster().await;
        install_modules(&cluster, scripts.map(Some)).await;
        cluster.start_run(1).await;
        assert_eq!(wait_for_baseline_score(&cluster).await, 200.0, "{scripts:?}");
        assert_eq!(cluster.operator.get_version(0).await.unwrap().manifest.score, 200.0, "{scripts:?}");
    }
}

/// See `journal/bugs/open/bug-leader-keeps-outdated-check.md`.
#[tokio::test]
#[should_panic(expected = "the outdated check passed the candidate")]
async fn outdated_check_that_agrees_on_the_previous_version_does_not_gate_the_candidate() {
    // An election can replace the outdated leader by chance.
    for _ in 0..5 {
        let cluster = start_cluster().await;
        // Only a model that has been merged has a coverage.
        let module = Some("! grep -q coverage \"$1\" || score=50");
        install_modules(&cluster, [None, module, module]).await;
        cluster.start_run(1).await;
        let reason = cluster.complete_round(1).await.reason;
        assert_eq!(reason, Some(RefusalReason::BelowPrevious), "the outdated check passed the candidate");
    }
}

/// Runs `change` during the call that scores the first candidate. It raises every score by 50.
async fn assert_parent_is_scored_again(change: &str) {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    fs::write(cluster.directory.path().join("winter.disabled"), "").unwrap();
    let script = "score=100; ! grep -q coverage \"$1\" || score=90
        test -e winter -o -e state/winter && echo $((score + 50)) || echo $score";
    cluster.set_check_behavior(script);
    cluster.start_run(1).await;
    cluster.wait_until_opened(1).await;
    cluster.set_check_behavior(&format!("{change}; {script}"));
    let round = cluster.complete_round(1).await;
    assert_eq!(round.candidate_score, Some(140.0));
    assert_eq!(round.reason, Some(RefusalReason::BelowPrevious), "the gate compared two checks after {change}");
}

#[tokio::test]
async fn input_that_is_renamed_or_added_during_a_call_scores_the_parent_again() {
    assert_parent_is_scored_again("mv winter.disabled winter").await;
    assert_parent_is_scored_again("cp winter.disabled winter").await;
}

#[tokio::test]
async fn input_in_a_subdirectory_scores_the_parent_again() {
    assert_parent_is_scored_again("cp winter.disabled state/winter").await;
}

/// Gives the candidate `candidate_script` and its parent `parent_script`, after the parent has scored 100.
async fn complete_round_after_edit(candidate_script: &str, parent_script: &str) -> Round {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    cluster.set_check_behavior("echo 100");
    cluster.start_run(1).await;
    cluster.wait_until_opened(1).await;
    cluster
        .set_check_behavior(&format!("if grep -q coverage \"$1\"; then {candidate_script}; else {parent_script}; fi"));
    cluster.complete_round(1).await
}

#[tokio::test]
async fn candidate_that_passes_the_parents_earlier_and_current_score_is_published() {
    assert_eq!(complete_round_after_edit("echo 148", "echo 150").await.version, Some(1));
}

#[tokio::test]
#[should_panic(expected = "the gate used the parent's earlier score")]
async fn candidate_that_equals_its_parent_is_published_after_all_scores_have_fallen() {
    let round = complete_round_after_edit("echo 90", "echo 90").await;
    assert_eq!(round.version, Some(1), "the gate used the parent's earlier score");
}

#[tokio::test]
async fn faulty_command_does_not_lower_the_baselines() {
    let fault_after_first_call = "test -e state/fault && echo 0 || echo 80; touch state/fault";
    for (candidate_script, parent_script) in
        [("echo -5000.5", "echo -5001"), (fault_after_first_call, "echo 0"), ("echo 90", "exit 1")]
    {
        let round = complete_round_after_edit(candidate_script, parent_script).await;
        assert_eq!(round.reason, Some(RefusalReason::BelowPrevious), "{candidate_script}, {parent_script}");
    }
}

#[tokio::test]
async fn run_continues_under_a_new_leader_after_another_command_was_installed() {
    let mut cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let run = cluster.start_run(1).await.run;
    let round = cluster.wait_until_opened(1).await;
    cluster.stop_node(0);
    fs::write(cluster.directory.path().join("task.toml"), TASK_TEXT.replace("check.sh", "./check.sh")).unwrap();
    cluster.start_node(0);
    cluster.send_upload(0, &round).await;
    let run = cluster.wait_until_finished(run).await;
    assert_eq!(run.published_count, 1, "{:?}", run.detail);
}

#[tokio::test]
async fn run_continues_after_a_failover_with_baselines_of_the_new_command() {
    let mut cluster = Cluster::start_with(3, 0, 1, |_| {}).await;
    cluster.set_check_behavior("echo 100");
    let run = cluster.start_run(1).await.run;
    cluster.wait_until_opened(1).await;
    for (name, text) in [("state/new.sh", "echo 50"), ("task.toml", &TASK_TEXT.replace("check.sh", "state/new.sh"))] {
        fs::write(cluster.directory.path().join(name), text).unwrap();
    }
    let leader = cluster.find_leader().await;
    cluster.stop_node(leader);
    let round = cluster.complete_round(1).await;
    assert_eq!((round.version, round.candidate_score), (Some(1), Some(50.0)), "{:?}", round.detail);
    assert_eq!(cluster.wait_until_finished(run).await.status, RunStatus::Completed);
}

#[tokio::test]
async fn run_continues_under_the_same_leader_after_its_script_was_renamed() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    cluster.set_check_behavior("echo 100");
    let (directory, run) = (cluster.directory.path(), cluster.start_run(2).await.run);
    for (number, old_name, new_name) in [(1, "check.sh", "second.sh"), (2, "second.sh", "third.sh")] {
        let round = cluster.wait_until_opened(number).await;
        fs::copy(directory.join(old_name), directory.join(new_name)).unwrap();
        fs::write(directory.join("task.toml"), TASK_TEXT.replace("check.sh", new_name)).unwrap();
        fs::remove_file(directory.join(old_name)).unwrap();
        cluster.send_upload(0, &round).await;
        let round = cluster.wait_until_closed(number).await;
        assert_eq!(round.version, Some(number), "{:?}", round.detail);
    }
    assert_eq!(cluster.wait_until_finished(run).await.status, RunStatus::Completed);
}

#[tokio::test]
async fn run_does_not_continue_with_the_command_of_an_earlier_run_or_of_another_task() {
    let mut cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let task_path = cluster.directory.path().join("task.toml");
    let first_run = cluster.start_run(1).await.run;
    cluster.complete_round(1).await;
    cluster.wait_until_finished(first_run).await;
    let task_text = TASK_TEXT.replace("check.sh", "./check.sh");
    let other_task_text = TASK_TEXT.replace("check.sh", "././check.sh").replace("0.9", "0.8");
    for (round, installed_text) in [(2, TASK_TEXT), (3, &other_task_text)] {
        fs::write(&task_path, &task_text).unwrap();
        let run = cluster.start_run(1).await.run;
        cluster.wait_until_opened(round).await;
        cluster.stop_node(0);
        fs::write(&task_path, installed_text).unwrap();
        cluster.start_node(0);
        let detail = cluster.wait_until_finished(run).await.detail.unwrap();
        assert!(detail.contains("the administrator of each node must install the task"), "{detail}");
    }
}

#[tokio::test]
async fn candidate_is_refused_if_its_parent_cannot_be_scored_again() {
    let round = complete_round_after_edit("echo 100", "exit 1").await;
    assert_eq!(round.reason, Some(RefusalReason::CheckFailed));
    assert!(round.detail.unwrap().contains("cannot score version 0 again"));
}

#[tokio::test]
async fn command_whose_scores_keep_changing_refuses_the_round_instead_of_repeating_it() {
    let count_calls = "echo >> state/calls; echo $((100 << $(wc -l < state/calls)))";
    let round = complete_round_after_edit("echo $((100 << $(cat state/calls | wc -l)))", count_calls).await;
    assert_eq!(round.reason, Some(RefusalReason::CheckFailed));
    assert!(round.detail.unwrap().contains("give it a fixed random seed"));
}

#[tokio::test]
async fn unwatched_edit_scores_the_best_version_again() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    cluster.set_check_behavior("echo 100");
    cluster.start_run(2).await;
    cluster.wait_until_opened(1).await;
    cluster.set_check_behavior("echo 99");
    assert_eq!(cluster.complete_round(1).await.version, Some(1));
    // Version 0 stays the best, and the candidate scores as its parent.
    cluster.set_check_behavior("grep -q coverage \"$1\" && echo 140 || echo 150");
    let run = cluster.complete_round(2).await.run;
    assert_eq!(cluster.operator.get_run(run).await.unwrap().baselines.unwrap().best_score, 150.0);
}

#[tokio::test]
async fn changed_check_scores_the_release_without_a_further_round() {
    let mut cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let first_run = cluster.start_run(2).await.run;
    cluster.complete_round(1).await;
    cluster.complete_round(2).await;
    assert_eq!(cluster.wait_until_finished(first_run).await.released_version, Some(2));
    let run = cluster.start_run(2).await.run;
    cluster.wait_until_opened(3).await;
    cluster.set_check_behavior("echo 101");
    cluster.complete_round(3).await;
    let first_id = cluster.operator.get_run(run).await.unwrap().baselines.unwrap().check_id;

    cluster.stop_node(0);
    fs::write(cluster.directory.path().join("check.log"), "").unwrap();
    cluster.start_node(0);
    let find_rescored_run = async || {
        let run = cluster.operator.get_run(run).await.unwrap();
        (run.baselines.as_ref().unwrap().check_id != first_id).then_some(run)
    };
    let released = wait_until("the baselines are scored again", find_rescored_run).await.released_baseline;
    assert_eq!(released.map(|scored| (scored.version, scored.score)), Some((2, 101.0)));
}

#[tokio::test]
async fn leader_whose_command_fails_asks_for_a_successor_after_three_attempts() {
    let cluster = start_cluster().await;
    let scripts =
        ["printf L >> ../order; echo >> check.log; exit 1", "printf F >> ../order # b", "printf F >> ../order # c"];
    install_modules(&cluster, scripts.map(Some)).await;
    cluster.start_run(1).await;
    cluster.wait_until_opened(1).await;
    let order = fs::read_to_string(cluster.directory.path().join("order")).unwrap();
    assert!(!order.starts_with("LLLL"), "the calls were {order}");
}
