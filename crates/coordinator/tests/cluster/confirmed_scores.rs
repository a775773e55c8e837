//! The scores of versions that an earlier run has published.

use pessimist_ledger::{ReleaseOutcome, Run, RunStatus, VersionKind};

use crate::harness::Cluster;
use crate::reference_commands::install_simulators;

/// Returns a script that prints `expression`. A policy keeps the `$quality` that was current at its first call.
fn create_script(quality: u32, expression: &str) -> String {
    format!(
        "record=state/$(sha256sum < \"$1\" | cut -c 1-16); echo {quality} > $record.$node
        ln $record.$node $record 2> /dev/null; rm $record.$node; quality=$(cat $record); echo {expression}"
    )
}

async fn complete_run(cluster: &Cluster, rounds: impl ExactSizeIterator<Item = u32>) -> Run {
    let run = cluster.start_run(rounds.len() as u32).await.run;
    for round in rounds {
        cluster.complete_round(round.into()).await;
    }
    cluster.wait_until_finished(run).await
}

async fn activate_task(cluster: &Cluster) {
    let bundle = cluster.administrator.list_tasks().await.unwrap().active.unwrap().bundle;
    cluster.administrator.activate_task(bundle).await.unwrap();
}

/// Returns a cluster that has released version 2 with the quality and the score 1000.
async fn start_cluster_with_release() -> Cluster {
    let cluster = Cluster::start_with_sites(1).await;
    cluster.set_check_behavior(&create_script(1000, "$quality"));
    assert_eq!(complete_run(&cluster, 1..3).await.released_version, Some(2));
    cluster
}

#[tokio::test]
async fn score_of_the_release_counts_only_with_a_majority() {
    for (release_scores, expected) in [([500, 1000, 1000], Some(1000.0)), ([500, 600, 700], None)] {
        // After a held run, the release is neither the latest nor the best version.
        let cluster = start_cluster_with_release().await;
        cluster.set_check_behavior(&create_script(1005, "$quality"));
        cluster.administrator.set_release_hold(true).await.unwrap();
        assert_eq!(complete_run(&cluster, 3..4).await.release_outcome, Some(ReleaseOutcome::Held));
        cluster.administrator.set_release_hold(false).await.unwrap();

        let scripts =
            release_scores.map(|score| create_script(995, &format!("$((quality == 1000 ? {score} : quality))")));
        install_simulators(&cluster, scripts.each_ref().map(String::as_str)).await;
        let run = complete_run(&cluster, 4..5).await;
        let scores = [run.best, run.released_baseline].map(|scored| scored.map(|scored| scored.score));
        assert_eq!((scores, run.release_outcome), ([Some(995.0), expected], Some(ReleaseOutcome::NotBetter)));
    }
}

#[tokio::test]
async fn run_continues_if_a_majority_reproduces_the_published_score_but_the_leader_does_not() {
    for leader_script in ["echo 99.88", "grep -q coverage \"$1\" && exit 1; echo 100"] {
        let cluster = Cluster::start_with_sites(1).await;
        install_simulators(&cluster, ["echo 100.12", "echo 100", "echo 99.88"]).await;
        complete_run(&cluster, 1..2).await;
        install_simulators(&cluster, [leader_script, "echo 100", "echo 100.12"]).await;
        let run = complete_run(&cluster, 2..3).await;
        assert_eq!(
            (run.status, run.released_version.or(run.best.map(|best| best.version))),
            (RunStatus::Completed, Some(2))
        );
    }
}

#[tokio::test]
async fn activation_starts_anew_if_the_changed_simulator_cannot_score_the_latest_policy() {
    let cluster = start_cluster_with_release().await;
    cluster.set_check_behavior(&create_script(900, "$(test $quality = 1000 && echo nan || echo $quality)"));
    let run = cluster.wait_until_finished(cluster.start_run(1).await.run).await;
    let detail = run.detail.unwrap();
    assert!(detail.contains("gives version 2 no score") && detail.contains("`pessimist tasks activate`"), "{detail}");

    activate_task(&cluster).await;
    let run = complete_run(&cluster, 3..4).await;
    let start = cluster.administrator.get_version(3).await.unwrap().manifest;
    assert_eq!((start.kind, start.score, run.published_count), (VersionKind::Initial, 900.0, 1));
}

#[tokio::test]
async fn changed_score_of_only_the_best_version_needs_an_activation_and_then_counts() {
    let cluster = start_cluster_with_release().await;
    cluster.set_check_behavior(&create_script(1005, "$quality"));
    assert_eq!(complete_run(&cluster, 3..4).await.released_version, Some(3));
    cluster.set_check_behavior(&create_script(995, "$quality"));
    assert_eq!(complete_run(&cluster, 4..5).await.released_version, None);

    cluster.set_check_behavior(&create_script(996, "$((quality == 1005 ? 500 : quality))"));
    let detail = cluster.wait_until_finished(cluster.start_run(1).await.run).await.detail.unwrap();
    assert!(detail.contains("scores version 3 500, but it was published with 1005"), "{detail}");
    activate_task(&cluster).await;
    assert_eq!(complete_run(&cluster, 5..6).await.released_version, Some(6));
}
