//! Copies of a node's data directory.

use std::time::Duration;

use tokio::time::timeout;

use super::cluster::{TestCluster, replace_directory};
use crate::{Phase, Role, Status};

#[tokio::test]
async fn replica_with_the_directory_of_another_joins_under_a_new_id() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = true;
    cluster.commit_site(0, "site").await;
    let owner_id = cluster.get_node_id(1);
    cluster.stop_node(2).await;
    cluster.stop_node(1).await;
    replace_directory(&cluster.get_state_directory(1), &cluster.get_state_directory(2));
    cluster.start_node(2);
    cluster.wait_for_status(2, |status| status.node_id.is_some()).await;
    assert_ne!(cluster.get_node_id(2), owner_id);
    cluster.start_node(1);
    cluster.wait_for_complete_membership().await;
    assert_eq!(cluster.get_node_id(1), owner_id);
    cluster.stop_node(2).await;
    cluster.assert_sites_everywhere(&["site"]).await;
}

#[tokio::test]
async fn copy_at_another_address_waits_while_its_original_runs() {
    let mut cluster = TestCluster::start_voters(3).await;
    let copy = cluster.add_config(Role::Voter);
    cluster.configs[copy].node.name = cluster.configs[1].node.name.clone();
    cluster.stop_node(1).await;
    replace_directory(&cluster.get_state_directory(1), &cluster.get_state_directory(copy));
    cluster.start_node(1);
    cluster.commit_site(1, "site").await;

    cluster.start_node(copy);
    cluster.wait_for_status(copy, |status| !matches!(status.phase, Phase::Recovering { .. })).await;
    let phase = cluster.get_node(copy).get_status().phase;
    assert!(matches!(&phase, Phase::Failed { cause } if cause.contains("is a copy")), "{phase:?}");
    cluster.stop_node(copy).await;
    assert!(!cluster.get_state_directory(copy).with_extension("discarded").exists());
    cluster.stop_node(0).await;
    cluster.commit_site(1, "later").await;
}

#[tokio::test]
async fn follower_uses_the_new_address_of_a_replica_that_moved_with_its_directory() {
    let mut cluster = TestCluster::start_voters(3).await;
    let [_, follower, original] = cluster.sort_by_leadership().await[..] else { unreachable!() };
    let (id, moved) = (cluster.get_node_id(original), cluster.add_config(Role::Voter));
    cluster.configs[moved].node.name = cluster.configs[original].node.name.clone();
    cluster.stop_node(original).await;
    cluster.get_node(follower).node.transport.record_address(id, &cluster.configs[original].node);
    replace_directory(&cluster.get_state_directory(original), &cluster.get_state_directory(moved));
    cluster.start_node(moved);
    let peer = &cluster.configs[moved].node;
    let has_moved = |member: &crate::Member| member.id == id && member.peer == *peer;
    cluster.wait_for_status(follower, |status| status.members.iter().any(has_moved)).await;
    assert_eq!(cluster.get_node(follower).node.transport.get_address(id, peer), peer.consensus_address);
}

#[tokio::test]
async fn original_that_returns_after_its_directory_has_moved_joins_no_quorum() {
    let mut cluster = TestCluster::start_voters(3).await;
    let [leader, follower, original] = cluster.sort_by_leadership().await[..] else { unreachable!() };
    let moved = cluster.add_config(Role::Voter);
    cluster.configs[moved].node.name = cluster.configs[original].node.name.clone();
    cluster.isolate_node(original);
    cluster.commit_site(leader, "first").await;
    let is_isolated = || !cluster.get_node(original).get_contact().has_quorum;
    cluster.wait_until("the original has no quorum", async || is_isolated().then_some(())).await;
    replace_directory(&cluster.get_state_directory(original), &cluster.get_state_directory(moved));
    cluster.blocked_links.extend([(moved, original), (original, moved)]);
    cluster.start_node(moved);
    cluster.wait_for_status(moved, Status::is_ready).await;
    assert_eq!(cluster.get_node_id(moved), cluster.get_node_id(original));
    cluster.wait_for_requests(follower, 10).await;

    cluster.heal_network();
    for (first, second) in [(original, leader), (original, moved), (follower, leader), (follower, moved)] {
        cluster.block_link(first, second);
        cluster.block_link(second, first);
    }
    cluster.commit_site(leader, "second").await;
    let result = timeout(Duration::from_secs(20), cluster.commit_site(follower, "forked")).await;
    assert!(result.is_err(), "both sides of the partition committed");

    cluster.stop_node(follower).await;
    cluster.heal_network();
    cluster.wait_for_status(original, |status| matches!(status.phase, Phase::Failed { .. })).await;
    cluster.commit_site(moved, "third").await;
    assert_eq!(Vec::from_iter(cluster.read_sites(moved).await), ["first", "second", "third"]);
}

#[tokio::test]
async fn moved_replica_restarts_beside_its_superseded_original_while_another_replica_is_down() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = true;
    let [leader, follower, original] = cluster.sort_by_leadership().await[..] else { unreachable!() };
    let moved = cluster.add_config(Role::Voter);
    cluster.configs[moved].node.name = cluster.configs[original].node.name.clone();
    cluster.isolate_node(original);
    cluster.commit_site(leader, "first").await;
    let is_isolated = || !cluster.get_node(original).get_contact().has_quorum;
    cluster.wait_until("the original has no quorum", async || is_isolated().then_some(())).await;
    replace_directory(&cluster.get_state_directory(original), &cluster.get_state_directory(moved));
    cluster.blocked_links.push((moved, original));
    cluster.start_node(moved);
    cluster.wait_for_status(moved, Status::is_ready).await;

    cluster.stop_node(follower).await;
    cluster.stop_node(moved).await;
    cluster.blocked_links.clear();
    cluster.start_node(moved);
    cluster.commit_site(moved, "second").await;
    assert_eq!(Vec::from_iter(cluster.read_sites(leader).await), ["first", "second"]);
}

/// Otherwise a partition at that moment would leave the original a quorum.
#[tokio::test]
async fn every_peer_has_superseded_the_original_before_its_copy_resumes() {
    let mut cluster = TestCluster::start_voters(3).await;
    let [leader, follower, original] = cluster.sort_by_leadership().await[..] else { unreachable!() };
    cluster.commit_site(leader, "site").await;
    cluster.assert_sites_everywhere(&["site"]).await;
    let (id, copy) = (cluster.get_node_id(original), cluster.add_config(Role::Voter));
    let generation = cluster.get_node(original).node.directory.runtime_record.read_state(|state| state.generation);
    cluster.stop_node(original).await;
    cluster.configs[copy].node.name = cluster.configs[original].node.name.clone();
    replace_directory(&cluster.get_state_directory(original), &cluster.get_state_directory(copy));
    cluster.blocked_links.push((copy, follower));
    cluster.start_node(copy);
    cluster.get_node(copy).node.transport.faults.round_trip.send_replace(Duration::from_millis(100));
    let read_record = |index: usize| cluster.get_node(index).node.directory.runtime_record.read_state(Clone::clone);
    let find_peer_state = async || read_record(copy).is_recovered.then(|| read_record(follower));
    assert!(cluster.wait_until("the copy resumes", find_peer_state).await.has_later_generation(id, generation));
}
