//! The releases that a site's poll offers.

use pessimist_protocol::wire::{PollRequest, SiteView};
use pessimist_types::SiteHealth;

use crate::harness::Cluster;

#[tokio::test]
async fn agent_of_an_earlier_learner_gets_only_rollbacks_and_withdrawals() {
    let cluster = Cluster::start_with_sites(1).await;
    let run = cluster.start_run(3).await;
    for (round, score) in [(1, 101), (2, 105), (3, 104)] {
        cluster.wait_until_opened(round).await;
        cluster.set_candidate_behavior(&format!("echo {score}")).await;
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
        [view.release, view.withdrawal].map(|release| release.map(|release| release.release))
    };

    cluster.administrator.release_version(3).await.unwrap();
    assert_eq!(poll_with(2, Some(1)).await, [Some(1), None]);
    assert_eq!(poll_while_held(Some(1)).await, [Some(2), None]);
    assert_eq!(poll_with(2, None).await, [Some(2), None]);
    assert_eq!(poll_with(pessimist_learn::LEARNER_VERSION, Some(1)).await, [Some(2), None]);
    cluster.administrator.roll_back_release().await.unwrap();
    assert_eq!(poll_with(2, Some(2)).await, [Some(3), None]);
    // The rollback does not undo release 1.
    assert_eq!(poll_with(2, Some(1)).await, [Some(1), None]);
    // It undoes release 2, which may wait for an approval.
    assert_eq!(poll_while_held(Some(1)).await, [Some(3), None]);
    cluster.administrator.withdraw_release().await.unwrap();
    assert_eq!(poll_with(2, Some(3)).await, [None, Some(4)]);
    cluster.administrator.release_version(3).await.unwrap();
    assert_eq!(poll_with(2, Some(3)).await, [None, Some(4)]);
    assert_eq!(poll_while_held(Some(3)).await, [None, Some(4)]);
    assert_eq!(poll_with(2, Some(4)).await, [None, Some(4)]);
    cluster.administrator.withdraw_release().await.unwrap();
    cluster.administrator.roll_back_release().await.unwrap();
    assert_eq!(poll_with(2, Some(6)).await, [Some(7), None]);
}

/// Returns the last view of an agent of an earlier learner, after two rollbacks of which the second undoes its release.
async fn poll_after_two_rollbacks(is_online: bool, is_held: bool) -> SiteView {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let run = cluster.start_run(3).await.run;
    for (round, score) in [(1, 101), (2, 105), (3, 104)] {
        cluster.wait_until_opened(round).await;
        cluster.set_candidate_behavior(&format!("echo {score}")).await;
        cluster.complete_round(round).await;
    }
    assert_eq!(cluster.wait_until_finished(run).await.released_version, Some(2));
    let health = SiteHealth { learner_version: Some(2), release: Some(2), is_held, ..SiteHealth::default() };
    let request = PollRequest { health, ..PollRequest::default() };
    for version in [3, 2] {
        cluster.administrator.release_version(version).await.unwrap();
    }
    for is_polling in [true, is_online] {
        if is_polling {
            cluster.sites[0].poll_cluster(&request).await.unwrap();
        }
        cluster.administrator.roll_back_release().await.unwrap();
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
