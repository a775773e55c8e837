//! Rounds of a fleet whose nodes score without the sites' records, and the copies of the merge state.

use futures::{StreamExt, stream};
use pessimist_ledger::{Round, RoundStatus};

use crate::harness::{Cluster, has_content, wait_until};

async fn send_uploads(cluster: &Cluster, round: &Round, site_indices: std::ops::Range<u32>) {
    let send_upload = async |index| drop(cluster.send_upload(index as usize, round).await);
    stream::iter(site_indices).for_each_concurrent(16, send_upload).await;
}

async fn assert_each_node_has_scored(cluster: &Cluster) {
    for index in 0..3 {
        let body =
            cluster.call_available_node(&cluster.administrator, index, "GET", "/metrics", Default::default()).await;
        let text = String::from_utf8(body.unwrap().into()).unwrap();
        let count = text.lines().find_map(|line| line.split_once("scoring_seconds_count ")).unwrap().1;
        assert_ne!(count, "0", "node {index}");
    }
}

#[tokio::test]
async fn new_leader_merges_a_large_round_that_it_has_scored_as_a_follower() {
    let mut cluster = Cluster::start_with_sites(1000).await;
    cluster.start_run(2).await;
    for number in 1..=2 {
        let round = cluster.wait_until_opened(number).await;
        send_uploads(&cluster, &round, 1..round.quorum_size).await;
        if number == 2 {
            cluster.stop_node(cluster.find_leader().await);
        }
        send_uploads(&cluster, &round, 0..1).await;
        let round = cluster.wait_until_closed(number).await;
        assert_eq!((round.status, round.reported_count), (RoundStatus::Published, round.quorum_size), "{round:?}");
        if number == 1 {
            assert_each_node_has_scored(&cluster).await;
        }
    }
}

#[tokio::test]
async fn refused_round_replaces_the_merge_state() {
    let cluster = Cluster::start_with_sites(1).await;
    cluster.start_run(3).await;
    cluster.complete_round(1).await;
    let get_merge_state = async || cluster.administrator.get_status().await.unwrap().state.merge_state.unwrap();
    let earlier_state = get_merge_state().await;
    cluster.set_candidate_behavior("echo 50").await;
    assert_eq!(cluster.complete_round(2).await.status, RoundStatus::Refused);
    assert_ne!(get_merge_state().await, earlier_state);
}

#[tokio::test]
async fn merge_state_is_copied_whole_to_a_node_without_the_base_of_its_delta() {
    let cluster = Cluster::start_with_sites(1).await;
    cluster.start_run(3).await;
    cluster.complete_round(1).await;
    let get_merge_state = async || cluster.administrator.get_status().await.unwrap().state.merge_state.unwrap();
    let (base, leader) = (get_merge_state().await, cluster.find_leader().await);
    let count_copies = |hash| (0..3).filter(|&index| has_content(cluster.get_model_path(index, hash), hash)).count();
    wait_until("every node has the state", async || (count_copies(base) == 3).then_some(())).await;
    for index in (0..3).filter(|&index| index != leader) {
        std::fs::remove_file(cluster.get_model_path(index, base)).unwrap();
    }
    assert_eq!(cluster.complete_round(2).await.status, RoundStatus::Published);
    assert!(count_copies(get_merge_state().await) >= 2);
}
