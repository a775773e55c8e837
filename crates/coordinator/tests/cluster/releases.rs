//! The releases that a site's poll offers.

use pessimist_protocol::wire::{PollRequest, SiteHealth, SiteView};

use crate::harness::Cluster;

#[tokio::test]
async fn agent_of_an_earlier_learner_gets_only_rollbacks_and_withdrawals() {
    let cluster = Cluster::start_with_sites(1).await;
    let run = cluster.start_run(3).await;
    for (round, score) in [(1, 101), (2, 105), (3, 104)] {
        cluster.wait_until_opened(round).await;
        cluster.set_check_behavior(&format!("echo {score}"));
        cluster.complete_round(round).await;
    }
    assert_eq!(cluster.wait_until_finished(run.run).await.released_version, Some(2));
    // Returns the numbers of the release and the withdrawal.
    let poll_with = async |learner_version, release| {
        let health = SiteHealth { learner_version: Some(learner_version), release, ..SiteHealth::default() };
        let view = cluster.sites[0].poll_cluster(&PollRequest { health, ..PollRequest::default() }).await.unwrap();
        [view.release, view.withdrawal].map(|release| release.map(|release| release.release))
    };

    let poll_while_held = async |release| {
        let health = SiteHealth { learner_version: Some(2), release, is_held: true, ..SiteHealth::default() };
        let view = cluster.sites[0].poll_cluster(&PollRequest { health, ..PollRequest::default() }).await.unwrap();
        // No rollback in this test undoes a held release.
        assert_eq!(view.release.and_then(|release| release.restored_release), None);
        [view.release, view.withdrawal].map(|release| release.map(|release| release.release))
    };

    cluster.operator.release_version(3).await.unwrap();
    assert_eq!(poll_with(2, Some(1)).await, [Some(1), None]);
    assert_eq!(poll_while_held(Some(1)).await, [Some(2), None]);
    assert_eq!(poll_with(2, None).await, [Some(2), None]);
    assert_eq!(poll_with(pessimist_learn::LEARNER_VERSION, Some(1)).await, [Some(2), None]);
    cluster.operator.roll_back_release().await.unwrap();
    assert_eq!(poll_with(2, Some(2)).await, [Some(3), None]);
    // The rollback does not undo release 1.
    assert_eq!(poll_with(2, Some(1)).await, [Some(1), None]);
    // It undoes release 2, which may wait for an approval.
    assert_eq!(poll_while_held(Some(1)).await, [Some(3), None]);
    cluster.operator.withdraw_release().await.unwrap();
    assert_eq!(poll_with(2, Some(3)).await, [None, Some(4)]);
    cluster.operator.release_version(3).await.unwrap();
    assert_eq!(poll_with(2, Some(3)).await, [None, Some(4)]);
    assert_eq!(poll_while_held(Some(3)).await, [None, Some(4)]);
    assert_eq!(poll_with(2, Some(4)).await, [None, Some(4)]);
    cluster.operator.withdraw_release().await.unwrap();
    cluster.operator.roll_back_release().await.unwrap();
    assert_eq!(poll_with(2, Some(6)).await, [Some(7), None]);
}

/// Returns the last view of an agent of an earlier learner, after two rollbacks of which the second undoes its release.
async fn poll_after_two_rollbacks(is_online: bool, is_held: bool) -> SiteView {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let run = cluster.start_run(3).await.run;
    for (round, score) in [(1, 101), (2, 105), (3, 104)] {
        cluster.wait_until_opened(round).await;
        cluster.set_check_behavior(&format!("echo {score}"));
        cluster.complete_round(round).await;
    }
    assert_eq!(cluster.wait_until_finished(run).await.released_version, Some(2));
    let health = SiteHealth { learner_version: Some(2), release: Some(2), is_held, ..SiteHealth::default() };
    let request = PollRequest { health, ..PollRequest::default() };
    for version in [3, 2] {
        cluster.operator.release_version(version).await.unwrap();
    }
    for is_polling in [true, is_online] {
        if is_polling {
            cluster.sites[0].poll_cluster(&request).await.unwrap();
        }
        cluster.operator.roll_back_release().await.unwrap();
    }
    cluster.sites[0].poll_cluster(&request).await.unwrap()
}

#[tokio::test]
async fn held_agent_of_an_earlier_learner_gets_the_second_rollback_unchanged() {
    for (is_online, is_held) in [(true, true), (false, false)] {
        let view = poll_after_two_rollbacks(is_online, is_held).await;
        assert_eq!((view.release.map(|release| release.release), view.withdrawal), (Some(5), None));
    }
}

/// See `journal/bugs/open/bug-old-held-agent-misses-second-rollback.md`.
#[tokio::test]
#[should_panic(expected = "the agent applies rollback 5 to release 3 only")]
async fn held_agent_of_an_earlier_learner_ends_its_policy_after_a_missed_rollback() {
    let release = poll_after_two_rollbacks(false, true).await.release;
    assert_ne!(release.map(|release| release.release), Some(5), "the agent applies rollback 5 to release 3 only");
}

/// A policy keeps the quality that was current at its first call, and scores that times `factor`.
fn set_quality(cluster: &Cluster, quality: u32, factor: u32) {
    set_score_expression(cluster, quality, &format!("$(cat $record) * {factor}"));
}

/// The file `$record` holds the quality that was current at the policy's first call.
fn set_score_expression(cluster: &Cluster, quality: u32, expression: &str) {
    cluster.set_check_behavior(&format!(
        "record=state/$(sha256sum < \"$1\" | cut -c 1-16); test -e $record || echo {quality} > $record
        echo $(({expression}))"
    ));
}

#[tokio::test]
async fn unwatched_rise_of_all_scores_does_not_replace_a_better_release() {
    let cluster = start_cluster_with_scored_release().await;
    let run = cluster.start_run(1).await.run;
    cluster.wait_until_opened(3).await;
    set_quality(&cluster, 985, 11);
    let round = cluster.complete_round(3).await;
    assert_eq!((round.version, round.candidate_score), (Some(3), Some(10835.0)));
    assert_eq!(cluster.wait_until_finished(run).await.released_version, None);
}

/// Returns a cluster that has released version 2 with the quality 1000 and the factor 10.
async fn start_cluster_with_scored_release() -> Cluster {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    set_quality(&cluster, 1000, 10);
    let run = cluster.start_run(2).await.run;
    cluster.complete_round(1).await;
    cluster.complete_round(2).await;
    assert_eq!(cluster.wait_until_finished(run).await.released_version, Some(2));
    cluster
}

/// See `journal/bugs/open/bug-check-input-change-unnoticed.md`.
#[tokio::test]
#[should_panic(expected = "noise hid the rise of all scores")]
async fn noisy_rise_of_all_scores_does_not_replace_a_better_release() {
    let cluster = start_cluster_with_scored_release().await;
    let run = cluster.start_run(1).await.run;
    cluster.wait_until_opened(3).await;
    set_score_expression(&cluster, 990, "$(cat $record) * 11 + $(echo >> state/calls; wc -l < state/calls) % 2 * 50");
    cluster.complete_round(3).await;
    assert_eq!(cluster.wait_until_finished(run).await.released_version, None, "noise hid the rise of all scores");
}

/// See `journal/bugs/open/bug-lower-scores-refuse-rounds.md`.
#[tokio::test]
#[should_panic(expected = "the faulty command released a worse version")]
async fn command_that_is_faulty_from_the_start_of_a_run_releases_no_worse_version() {
    let cluster = start_cluster_with_scored_release().await;
    set_score_expression(&cluster, 600, "-50000 - $(cat $record)");
    let run = cluster.start_run(1).await.run;
    cluster.complete_round(3).await;
    let released_version = cluster.wait_until_finished(run).await.released_version;
    assert_eq!(released_version, None, "the faulty command released a worse version");
}

#[tokio::test]
async fn small_or_slightly_noisy_rise_of_the_best_score_gives_new_baselines() {
    for (candidate_score, parent_score) in [("99.9", "101"), ("108", "110.00$(($(wc -l < state/calls) % 2))")] {
        let (round, is_same_check) = complete_round_with_script(&format!(
            "grep -q coverage \"$1\" && echo {candidate_score} && exit; echo >> state/calls; echo {parent_score}"
        ))
        .await;
        assert_eq!((round.version, is_same_check), (Some(1), false), "{parent_score}");
    }
}

/// See `journal/bugs/open/bug-check-input-change-unnoticed.md`.
#[tokio::test]
#[should_panic(expected = "noise gave the check a new ID")]
async fn noisy_scores_that_are_equal_by_chance_keep_the_baselines() {
    let (_, is_same_check) = complete_round_with_script(
        "grep -q coverage \"$1\" && echo 100 && exit
        echo >> state/calls; echo $((100 + 3 * ($(wc -l < state/calls) <= 2)))",
    )
    .await;
    assert!(is_same_check, "noise gave the check a new ID");
}

/// Returns the round after `script` has replaced a constant score of 100, and whether the check has kept its ID.
async fn complete_round_with_script(script: &str) -> (pessimist_ledger::Round, bool) {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    cluster.set_check_behavior("echo 100");
    let run = cluster.start_run(1).await.run;
    cluster.wait_until_opened(1).await;
    let get_check_id = async || cluster.operator.get_run(run).await.unwrap().baselines.unwrap().check_id;
    let check_id = get_check_id().await;
    cluster.set_check_behavior(script);
    (cluster.complete_round(1).await, get_check_id().await == check_id)
}

/// A new ID would fail a run that reaches its finish-by time before the new baselines.
#[tokio::test]
async fn noisy_command_keeps_its_baselines_and_refuses_only_below_both_new_scores() {
    for (parent_scores, expected_version) in [("100 + 3 * parity", Some(1)), ("103 + parity", None)] {
        let (round, is_same_check) = complete_round_with_script(&format!(
            "grep -q coverage \"$1\" && echo 100 && exit
            echo >> state/calls; parity=$(($(wc -l < state/calls) % 2)); echo $(({parent_scores}))"
        ))
        .await;
        assert_eq!((round.version, is_same_check), (expected_version, true), "{parent_scores}");
    }
}

#[tokio::test]
async fn drift_that_changes_no_comparison_refuses_no_round() {
    let (round, _) = complete_round_with_script(
        "touch state/calls; grep -q coverage \"$1\" && echo >> state/calls && echo 99.5 && exit
        echo 100.$((100 + $(wc -l < state/calls)))",
    )
    .await;
    assert_eq!(round.version, Some(1), "{:?}", round.detail);
}

#[tokio::test]
async fn rise_after_a_long_drift_does_not_replace_a_better_release() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    set_quality(&cluster, 100_000, 1);
    let first_run = cluster.start_run(2).await.run;
    cluster.complete_round(1).await;
    cluster.complete_round(2).await;
    assert_eq!(cluster.wait_until_finished(first_run).await.released_version, Some(2));
    let run = cluster.start_run(3).await.run;
    // Each call for the first candidate raises all scores by 1, which spends the repeats.
    for (round, quality, rise) in [(3, 99_000, 0), (4, 97_990, 1000), (5, 99_100, 1000)] {
        cluster.wait_until_opened(round).await;
        cluster.set_check_behavior(&format!(
            "record=state/$(sha256sum < \"$1\" | cut -c 1-16); test -e $record || echo {quality} > $record
            touch state/drift; test $(cat $record) != 99000 -o {rise} != 0 || echo >> state/drift
            echo $(($(cat $record) + $(wc -l < state/drift) + {rise}))"
        ));
        let record = cluster.complete_round(round).await;
        assert_eq!(record.version, Some(round), "{:?}", record.detail);
    }
    assert_eq!(cluster.wait_until_finished(run).await.released_version, None);
}

#[tokio::test]
#[should_panic(expected = "the release kept its earlier score")]
async fn small_fall_of_all_scores_does_not_keep_a_worse_release() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    set_quality(&cluster, 1000, 100);
    let first_run = cluster.start_run(2).await.run;
    cluster.complete_round(1).await;
    cluster.complete_round(2).await;
    assert_eq!(cluster.wait_until_finished(first_run).await.released_version, Some(2));
    let run = cluster.start_run(1).await.run;
    cluster.wait_until_opened(3).await;
    set_quality(&cluster, 1005, 99);
    cluster.complete_round(3).await;
    assert_eq!(cluster.wait_until_finished(run).await.released_version, Some(3), "the release kept its earlier score");
}

#[tokio::test]
async fn scores_that_rise_after_every_candidate_end_the_round() {
    let (round, _) = complete_round_with_script(
        "touch state/calls; echo $((100 << $(wc -l < state/calls))); ! grep -q coverage \"$1\" || echo >> state/calls",
    )
    .await;
    assert!(round.detail.unwrap().contains("changed over 10 times"));
}
