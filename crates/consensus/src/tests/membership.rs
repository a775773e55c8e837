//! Adding, replacing and removing nodes.

use openraft::Instant;

use super::cluster::TestCluster;
use crate::network::MembershipChange;
use crate::{Consensus, Error, Phase, Role};

#[tokio::test]
async fn replica_joins_after_admission_and_votes_after_the_hook() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.commit_site(0, "site").await;
    let index = cluster.add_config(Role::Voter);
    cluster.start_node(index);
    cluster.wait_for_status(index, |status| status.phase == Phase::Removed).await;

    cluster.hook.is_blocked.send_replace(true);
    cluster.get_node(1).admit_node(cluster.configs[index].node.clone(), Role::Voter).await.unwrap();
    let voters = cluster.wait_until("the hook is called", async || cluster.hook.calls.lock().unwrap().pop()).await;
    assert_eq!(voters, ["node-0", "node-1", "node-2", "node-3"]);
    cluster.assert_sites_everywhere(&["site"]).await;
    assert_eq!(cluster.get_node(index).get_status().phase, Phase::Joining);
    assert_eq!(cluster.get_node(0).get_status().get_voters().len(), 3);

    cluster.hook.is_blocked.send_replace(false);
    cluster.wait_for_complete_membership().await;
}

#[tokio::test]
async fn power_loss_waits_for_a_learner_that_has_joined_but_not_for_an_admitted_one() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.hook.is_blocked.send_replace(true);
    let [learner, admitted] = [Role::Voter; 2].map(|role| cluster.add_config(role));
    for index in [learner, admitted] {
        cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Voter).await.unwrap();
    }
    cluster.start_node(learner);
    cluster.commit_site(learner, "site").await;
    cluster.stop_all_nodes().await;
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.wait_for_requests(0, 40).await;
    cluster.wait_until_waiting_for(0, learner).await;
    cluster.start_node(learner);
    cluster.assert_sites_everywhere(&["site"]).await;
}

#[tokio::test]
async fn leader_is_removed_and_stays_out() {
    let mut cluster = TestCluster::start_voters(3).await;
    let order = cluster.sort_by_leadership().await;
    let name = cluster.configs[order[0]].node.name.clone();
    cluster.wait_until("the removal commits", async || cluster.get_node(order[0]).remove_node(&name).await.ok()).await;
    assert!(cluster.hook.calls.lock().unwrap().iter().all(|voters| voters.len() == 2 && !voters.contains(&name)));
    cluster.wait_for_status(order[0], |status| status.phase == Phase::Removed).await;

    // A removed node keeps asking whether it is admitted, which must write nothing.
    let get_position = async || {
        cluster.read_sites(order[1]).await;
        let status = cluster.get_node(order[1]).get_status();
        status.applied_index as i64 - status.term as i64
    };
    let position = get_position().await;
    cluster.wait_for_requests(order[0], 9).await;
    assert!(get_position().await <= position, "only an election may add an entry");

    cluster.stop_node(order[0]).await;
    cluster.wait_for_complete_membership().await;
    cluster.wipe_disk(order[0]);
    cluster.start_node(order[0]);
    cluster.wait_for_status(order[0], |status| status.phase == Phase::Removed).await;
    cluster.commit_site(order[1], "site").await;
}

#[tokio::test]
async fn copies_are_confirmed_again_after_a_removal_unless_the_removed_node_handles_it() {
    let cluster = TestCluster::start_voters(3).await;
    let order = cluster.sort_by_leadership().await;
    for (caller, removed, expected_call_count) in [(order[2], order[2], 1), (order[0], order[1], 2)] {
        cluster.get_node(caller).remove_node(&cluster.configs[removed].node.name).await.unwrap();
        assert_eq!(std::mem::take(&mut *cluster.hook.calls.lock().unwrap()).len(), expected_call_count);
    }
}

#[tokio::test]
async fn replica_at_a_new_address_replaces_the_running_node_of_its_name() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.commit_site(0, "site").await;
    let replaced = cluster.sort_by_leadership().await[0];
    let index = cluster.add_config(Role::Voter);
    cluster.configs[index].node.name = cluster.configs[replaced].node.name.clone();
    cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Voter).await.unwrap();
    cluster.start_node(index);
    cluster.wait_for_status(replaced, |status| status.phase == Phase::Removed).await;
    cluster.stop_node(replaced).await;
    cluster.wait_for_complete_membership().await;
    cluster.assert_sites_everywhere(&["site"]).await;
}

#[tokio::test]
async fn damaged_replica_rejoins_after_all_its_configured_peers_were_replaced() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.stop_node(0).await;
    cluster.save_disk(0);
    cluster.start_node(0);
    for replaced in [1, 2] {
        let index = cluster.add_config(Role::Voter);
        cluster.wait_until_all_ready().await;
        // A request is refused if the restarted node's registration changes the membership meanwhile.
        let admit_node =
            async || cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Voter).await.ok();
        cluster.wait_until("the admission commits", admit_node).await;
        cluster.start_node(index);
        cluster.wait_for_complete_membership().await;
        cluster.stop_node(replaced).await;
        cluster.get_node(0).remove_node(&cluster.configs[replaced].node.name).await.unwrap();
    }
    cluster.commit_site(0, "site").await;
    for damage_disk in [TestCluster::roll_back_disk, TestCluster::wipe_disk] {
        cluster.stop_node(0).await;
        damage_disk(&cluster, 0);
        cluster.start_node(0);
        cluster.wait_for_complete_membership().await;
        cluster.assert_sites_everywhere(&["site"]).await;
    }
}

#[tokio::test]
async fn unsafe_removals_are_refused() {
    let single = TestCluster::start_voters(1).await;
    assert!(matches!(single.get_node(0).remove_node("node-0").await, Err(Error::InvalidRequest(_))));

    let mut cluster = TestCluster::start_voters(3).await;
    let order = cluster.sort_by_leadership().await;
    let stopped_id = cluster.get_node(order[2]).get_status().node_id.unwrap();
    cluster.stop_node(order[2]).await;
    let has_expired = async || {
        let session = cluster.get_node(order[0]).node.get_current_session().ok()?;
        let lease = std::time::Duration::from_millis(session.raft.config().election_timeout_max);
        let last_reply = session.get_metrics().heartbeat?.get(&stopped_id).copied().flatten();
        last_reply.is_none_or(|time| time.elapsed() >= lease).then_some(())
    };
    cluster.wait_until("the stopped node's last reply is older than the lease", has_expired).await;
    let remove_node =
        async |index: usize| cluster.get_node(order[0]).remove_node(&cluster.configs[index].node.name).await;
    assert!(remove_node(order[1]).await.unwrap_err().to_string().contains("only 1 of the 2 future voters"));
    remove_node(order[2]).await.unwrap();
    remove_node(order[2]).await.expect("a removal may be repeated");
    cluster.wait_for_complete_membership().await;
}

#[tokio::test]
async fn worker_is_a_member_only_between_its_admission_and_its_removal() {
    let mut cluster = TestCluster::start_voters(1).await;
    let index = cluster.add_config(Role::Worker);
    cluster.start_node(index);
    cluster.wait_for_status(index, |status| status.phase == Phase::Removed).await;
    cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Worker).await.unwrap();
    cluster.wait_for_complete_membership().await;
    cluster.commit_site(index, "site").await;
    cluster.stop_node(index).await;
    cluster.wipe_disk(index);
    cluster.start_node(index);
    cluster.wait_for_complete_membership().await;
    cluster.assert_sites_everywhere(&["site"]).await;

    cluster.get_node(0).remove_node("node-1").await.unwrap();
    cluster.wait_for_status(index, |status| status.phase == Phase::Removed).await;
    cluster.stop_node(index).await;
    cluster.wipe_disk(index);
    cluster.start_node(index);
    cluster.wait_for_status(index, |status| status.phase == Phase::Removed).await;
    assert_eq!(cluster.get_node(0).get_status().members.len(), 1);
}

#[tokio::test]
async fn admission_changes_the_role_of_a_placeholder_but_not_of_a_member() {
    let mut cluster = TestCluster::start_voters(1).await;
    let index = cluster.add_config(Role::Worker);
    let (leader, peer) = (cluster.get_node(0).clone(), cluster.configs[index].node.clone());
    for role in [Role::Voter, Role::Worker] {
        leader.admit_node(peer.clone(), role).await.unwrap();
        leader.wait_for_read_barrier().await.unwrap();
        let member = &leader.get_status().members[1];
        assert_eq!((member.role, member.is_holder), (role, false));
    }
    cluster.start_node(index);
    cluster.wait_for_complete_membership().await;
    for (index, role, expected) in [(index, Role::Voter, "is a worker"), (0, Role::Worker, "is a replica")] {
        let error = leader.admit_node(cluster.configs[index].node.clone(), role).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn delayed_membership_change_does_not_undo_a_later_one() {
    let mut cluster = TestCluster::start_voters(1).await;
    let index = cluster.add_config(Role::Worker);
    let (leader, peer) = (cluster.get_node(0).clone(), cluster.configs[index].node.clone());
    let origin_index = leader.get_status().applied_index;
    let assert_refused = async |change, expected_member_count| {
        assert!(matches!(leader.change_membership(change, origin_index).await, Err(Error::Unavailable(_))));
        leader.wait_for_read_barrier().await.unwrap();
        assert_eq!(leader.get_status().members.len(), expected_member_count);
    };
    leader.admit_node(peer.clone(), Role::Worker).await.unwrap();
    assert_refused(MembershipChange::Remove { name: peer.name.clone() }, 2).await;
    leader.remove_node(&peer.name).await.unwrap();
    assert_refused(MembershipChange::Admit { peer, role: Role::Worker }, 1).await;
}

#[tokio::test]
async fn admission_at_the_current_address_ends_one_at_a_wrong_address() {
    let cluster = TestCluster::start_voters(3).await;
    let peer = cluster.configs[1].node.clone();
    let mut mistyped_peer = peer.clone();
    mistyped_peer.consensus_address += "0";
    for (peer, member_count) in [(mistyped_peer, 4), (peer, 3)] {
        cluster.get_node(0).admit_node(peer, Role::Voter).await.unwrap();
        cluster.get_node(0).wait_for_read_barrier().await.unwrap();
        cluster.wait_for_status(0, |status| status.members.len() == member_count).await;
    }
}

#[tokio::test]
async fn wiped_replica_on_slow_links_finds_the_cluster_and_becomes_a_voter() {
    let round_trip = std::time::Duration::from_millis(1200);
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.set_round_trip(round_trip);
    let is_scaled = |node: &Consensus| node.scale_timeout(round_trip) > round_trip;
    cluster
        .wait_until("the timeouts adapt", async || cluster.nodes.iter().flatten().all(is_scaled).then_some(()))
        .await;
    cluster.commit_site(0, "site").await;
    let index = cluster.sort_by_leadership().await[2];
    cluster.stop_node(index).await;
    cluster.wipe_disk(index);
    cluster.start_node(index);
    cluster.set_round_trip(round_trip);
    cluster.wait_for_status(index, |status| status.phase == Phase::Joining).await;
    cluster.wait_for_complete_membership().await;
    cluster.assert_sites_everywhere(&["site"]).await;
}
