//! Reference commands whose scores depend on a replica's installed software, which no bundle holds.

use std::fs;

use pessimist_ledger::{RefusalReason, Round, RunStatus, VersionKind};

use crate::harness::{Cluster, wait_until};

/// Only a model that has been merged has a coverage.
const IS_CANDIDATE: &str = "grep -q coverage \"$1\"";

/// Gives each replica its own behavior. The first script is the leader's, whose index is returned.
pub async fn install_simulators(cluster: &Cluster, scripts: [&str; 3]) -> usize {
    let leader = cluster.find_leader().await;
    let cases = cluster.configs.iter().cycle().skip(leader).zip(scripts);
    let cases: String = cases.map(|(config, script)| format!("{}) {script};;\n", config.name)).collect();
    cluster.set_check_behavior(&format!("case $node in {cases} esac"));
    leader
}

async fn wait_for_baseline_score(cluster: &Cluster) -> f64 {
    let run = cluster.wait_until_opened(1).await.run;
    cluster.administrator.get_run(run).await.unwrap().baselines.unwrap().previous_score
}

#[tokio::test]
async fn run_starts_from_the_score_of_a_majority_despite_a_failed_call() {
    let failure = "test -e state/$node || { touch state/$node; exit 1; }";
    let [old, new] = [100, 200].map(|score| format!("{failure}; echo {score}"));
    for scripts in [[&old, "echo 200", "echo 200"], ["echo 100", &new, &new], ["echo 200", "echo 100", &new]] {
        let cluster = Cluster::start_with_sites(1).await;
        install_simulators(&cluster, scripts).await;
        cluster.start_run(1).await;
        assert_eq!(wait_for_baseline_score(&cluster).await, 200.0, "{scripts:?}");
        assert_eq!(cluster.administrator.get_version(0).await.unwrap().manifest.score, 200.0, "{scripts:?}");
    }
}

#[tokio::test]
async fn run_fails_with_the_cause_if_no_score_is_reproducible() {
    let cluster = Cluster::start_with_sites(1).await;
    for (scripts, expected) in [
        (["echo 1", "echo 2", "echo 3"], "no majority of the replicas reproduces the score"),
        (["echo 1", "echo no simulator >&2; exit 1", "echo no simulator >&2; exit 1"], "no simulator"),
        (["echo >> state/calls; echo 100.00$(wc -l < state/calls)5e1"; 3], "give it a fixed random seed"),
    ] {
        install_simulators(&cluster, scripts).await;
        let run = cluster.wait_until_finished(cluster.start_run(1).await.run).await;
        assert_eq!(run.status, RunStatus::Failed);
        assert!(run.detail.as_ref().unwrap().contains(expected), "{:?}", run.detail);
    }
    assert_eq!(cluster.administrator.get_status().await.unwrap().state.latest_version, None);
}

#[tokio::test]
async fn conflicting_simulators_wait_for_the_replica_that_decides_the_majority() {
    let mut cluster = Cluster::start_with_sites(1).await;
    let leader = install_simulators(&cluster, ["echo >> state/calls; echo 100", "echo 200", "echo 200"]).await;
    cluster.stop_node((leader + 2) % 3);
    cluster.start_run(1).await;
    let read_calls =
        async || fs::read(cluster.directory.path().join("state/calls")).ok().filter(|calls| calls.len() > 2);
    wait_until("the leader repeats its first step", read_calls).await;
    cluster.start_node((leader + 2) % 3);
    assert_eq!(wait_for_baseline_score(&cluster).await, 200.0);
}

#[tokio::test]
async fn rounding_of_other_processors_stops_no_run_after_a_failover() {
    for scripts in [["echo 100", "echo 100.1", "echo 99.95"], ["echo 0", "echo 2e-9", "echo 1e-9"]] {
        let mut cluster = Cluster::start_with_sites(1).await;
        let leader = install_simulators(&cluster, scripts).await;
        cluster.start_run(1).await;
        cluster.wait_until_opened(1).await;
        cluster.stop_node(leader);
        assert_eq!(cluster.complete_round(1).await.version, Some(1), "{scripts:?}");
    }
}

#[tokio::test]
async fn outdated_simulator_that_agrees_on_the_previous_version_does_not_gate_the_candidate() {
    let cluster = Cluster::start_with_sites(1).await;
    cluster.start_run(1).await;
    cluster.wait_until_opened(1).await;
    let current = &format!("{IS_CANDIDATE} && echo 50 || echo 100");
    install_simulators(&cluster, ["echo 100", current, current]).await;
    let round = cluster.complete_round(1).await;
    assert_eq!((round.reason, round.candidate_score), (Some(RefusalReason::BelowPrevious), Some(50.0)));
}

#[tokio::test]
async fn leader_whose_scores_have_changed_neither_refuses_nor_passes_a_candidate() {
    for changed_score in [90, 110] {
        let cluster = Cluster::start_with_sites(1).await;
        cluster.start_run(1).await;
        cluster.wait_until_opened(1).await;
        install_simulators(&cluster, [&format!("echo {changed_score}"), "echo 100", "echo 100"]).await;
        let round = cluster.complete_round(1).await;
        assert_eq!((round.version, round.candidate_score), (Some(1), Some(100.0)));
    }
}

#[tokio::test]
async fn check_that_is_broken_only_on_the_leader_fails_neither_the_run_nor_a_round() {
    let cluster = Cluster::start_with_sites(1).await;
    install_simulators(&cluster, ["exit 1", "echo 100", "echo 100"]).await;
    let run = cluster.start_run(2).await;
    cluster.wait_until_opened(1).await;
    install_simulators(&cluster, ["exit 1", "echo 100", "echo 100"]).await;
    assert_eq!(cluster.complete_round(1).await.version, Some(1));
    assert_eq!(cluster.complete_round(2).await.version, Some(2));
    assert!(cluster.wait_until_finished(run.run).await.has_succeeded());
}

#[tokio::test]
async fn change_of_the_simulator_during_a_run_refuses_each_round_until_it_is_undone() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let count_calls = "echo >> state/calls; echo $((100 << $(wc -l < state/calls)))";
    let cases = [
        ("echo 140", "echo 150", "scores version 0 150, but it was published with 100"),
        ("echo 99.9", "echo 101", "scores version 0 101, but it was published with 100"),
        ("echo 90", "echo 90", "run `pessimist tasks activate`"),
        ("echo -5000.5", "echo -5001", "run `pessimist tasks activate`"),
        ("echo 98.05", "echo 100.1", "scores the candidate 98.05, and its parent 100.1"),
        ("echo 100", "exit 1", "cannot score version 0 again"),
        ("echo 100", count_calls, "give it a fixed random seed"),
    ];
    cluster.start_run(cases.len() as u32 + 1).await;
    for (number, (candidate_script, parent_script, expected)) in (1..).zip(cases) {
        cluster.wait_until_opened(number).await;
        cluster.set_check_behavior(&format!("if {IS_CANDIDATE}; then {candidate_script}; else {parent_script}; fi"));
        let Round { reason, detail, .. } = cluster.complete_round(number).await;
        assert_eq!(reason, Some(RefusalReason::CheckFailed), "{parent_script}");
        assert!(detail.as_ref().unwrap().contains(expected), "{detail:?}");
    }
    cluster.set_check_behavior("echo 100");
    assert_eq!(cluster.complete_round(cases.len() as u64 + 1).await.version, Some(1));
}

/// A policy keeps the quality that was current at its first call, in the file `$record`, and scores `expression`.
fn set_score_expression(cluster: &Cluster, quality: u32, expression: &str) {
    cluster.set_check_behavior(&format!(
        "record=state/$(sha256sum < \"$1\" | cut -c 1-16); test -e $record || echo {quality} > $record
        echo $(({expression}))"
    ));
}

/// Returns a cluster that has released version 2 with the quality 1000 and the score 100000.
async fn start_cluster_with_scored_release() -> Cluster {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    set_score_expression(&cluster, 1000, "$(cat $record) * 100");
    let run = cluster.start_run(2).await.run;
    cluster.complete_round(1).await;
    cluster.complete_round(2).await;
    assert_eq!(cluster.wait_until_finished(run).await.released_version, Some(2));
    cluster
}

#[tokio::test]
async fn rise_of_all_scores_during_a_run_does_not_replace_a_better_release() {
    let cluster = start_cluster_with_scored_release().await;
    let noise = "$(echo >> state/calls; wc -l < state/calls) % 2 * 500";
    let expressions =
        ["$(cat $record) * 110".into(), "$(cat $record) * 101".into(), format!("$(cat $record) * 110 + {noise}")];
    for (round, expression) in (3..).zip(expressions) {
        set_score_expression(&cluster, 1000, "$(cat $record) * 100");
        let run = cluster.start_run(1).await.run;
        cluster.wait_until_opened(round).await;
        set_score_expression(&cluster, 995, &expression);
        assert_eq!(cluster.complete_round(round).await.version, None, "{expression}");
        assert_eq!(cluster.wait_until_finished(run).await.released_version, None, "{expression}");
    }
}

#[tokio::test]
async fn changed_simulator_stops_the_runs_until_an_activation_records_a_new_start() {
    for (quality, expression, expected_release) in
        [(1005, "$(cat $record) * 99", Some(4)), (985, "$(cat $record) * 110", None)]
    {
        let cluster = start_cluster_with_scored_release().await;
        for expression in ["-50000 - $(cat $record)", expression] {
            set_score_expression(&cluster, quality, expression);
            let run = cluster.wait_until_finished(cluster.start_run(1).await.run).await;
            assert!(run.detail.unwrap().contains("run `pessimist tasks activate`"), "{expression}");
        }
        cluster
            .administrator
            .activate_task(cluster.administrator.list_tasks().await.unwrap().active.unwrap().bundle)
            .await
            .unwrap();
        let run = cluster.start_run(1).await.run;
        assert_eq!(cluster.complete_round(3).await.version, Some(4));
        let [previous, start] =
            [2, 3].map(async |version| cluster.administrator.get_version(version).await.unwrap().manifest);
        let (previous, start) = (previous.await, start.await);
        assert_eq!(
            (start.kind, start.parent_score, start.model_hash),
            (VersionKind::Initial, None, previous.model_hash)
        );
        assert_eq!(cluster.wait_until_finished(run).await.released_version, expected_release, "{expression}");
    }
}

#[tokio::test]
async fn run_keeps_its_bundle_through_an_activation_and_a_failover_and_the_next_starts_anew() {
    let mut cluster = Cluster::start_with_sites(1).await;
    let run = cluster.start_run(1).await.run;
    cluster.wait_until_opened(1).await;
    fs::write(cluster.directory.path().join("task/check.sh"), "echo 50").unwrap();
    cluster.activate_task_directory().await;
    cluster.stop_node(cluster.find_leader().await);
    assert_eq!(cluster.complete_round(1).await.candidate_score, Some(100.0));
    cluster.wait_until_finished(run).await;

    cluster.start_run(1).await;
    let round = cluster.complete_round(2).await;
    let start = cluster.administrator.get_version(round.base_version).await.unwrap().manifest;
    assert_eq!((start.version, start.kind, start.score, round.version), (2, VersionKind::Initial, 50.0, Some(3)));
}

#[tokio::test]
async fn command_reads_no_key_and_no_ledger_of_any_node() {
    let cluster = Cluster::start_with_sites(1).await;
    let paths = "node-*/credentials/key.pem node-*/credentials/ca-key.pem operator/credentials/key.pem";
    assert!(cluster.configs[0].credentials_directory.join("ca-key.pem").exists());
    let paths = (0..3).map(|index| paths.replace('*', &index.to_string())).collect::<Vec<_>>().join(" ");
    cluster.set_check_behavior(&format!(
        "count=0; for path in {paths} /proc/$PPID/environ /proc/$PPID/root$PWD/$node/credentials/key.pem; do
            cat $path 2>&1 | grep -q 'Permission denied' && count=$((count + 1))
        done; ls $node/data || echo $count"
    ));
    cluster.start_run(1).await;
    assert_eq!(wait_for_baseline_score(&cluster).await, 11.0);
}
