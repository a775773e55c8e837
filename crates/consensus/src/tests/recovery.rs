//! Restarts with intact, old, empty, corrupt and full disks.

use std::fs;
use std::time::Duration;

use openraft::raft::{VoteRequest, VoteResponse};

use super::cluster::{TestCluster, read_sites, register_site};
use crate::network::{Call, Transport};
use crate::storage::Fault;
use crate::types::{LogId, TypeConfig, Vote};
use crate::{Error, Phase, Role};

/// Long enough for an election, which must not succeed.
pub const ELECTION_DURATION: Duration = Duration::from_secs(4);

#[tokio::test]
async fn all_replicas_restart_with_their_ids() {
    for voter_count in [1, 3, 5] {
        let mut cluster = TestCluster::start_voters(voter_count).await;
        cluster.commit_site(0, "site").await;
        let list_ids = |cluster: &TestCluster| Vec::from_iter((0..voter_count).map(|index| cluster.get_node_id(index)));
        let ids = list_ids(&cluster);
        cluster.stop_all_nodes().await;
        cluster.configs[0].is_sole_replica = voter_count == 1;
        cluster.start_stopped_nodes();
        cluster.assert_sites_everywhere(&["site"]).await;
        assert_eq!(list_ids(&cluster), ids);
    }
}

#[tokio::test]
async fn all_replicas_restart_on_new_ports() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.commit_site(0, "site").await;
    cluster.stop_all_nodes().await;
    for config in &mut cluster.configs {
        config.listen_address.set_port(config.listen_address.port() + 100);
        config.node.consensus_address = config.listen_address.to_string();
        config.node.api_address += "00";
    }
    cluster.list_all_nodes_as_peers();
    cluster.start_stopped_nodes();
    cluster.assert_sites_everywhere(&["site"]).await;
    let peers = &cluster.configs[0].peers;
    cluster.wait_for_status(0, |status| status.members.iter().map(|member| &member.peer).eq(peers)).await;
}

#[tokio::test]
async fn empty_disk_on_new_ports_rejoins_only_if_names_are_unique() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.commit_site(0, "site").await;
    cluster.stop_all_nodes().await;
    cluster.wipe_disk(1);
    cluster.shift_ports(100);
    cluster.start_stopped_nodes();
    cluster.wait_for_status(1, |status| status.cluster_id.is_some()).await;
    cluster.wait_for_requests(0, 20).await;
    cluster.wait_until_waiting_for(0, 1).await;

    cluster.stop_all_nodes().await;
    cluster.configs.iter_mut().for_each(|config| config.has_unique_names = true);
    cluster.start_stopped_nodes();
    cluster.wait_for_complete_membership().await;
    cluster.assert_sites_everywhere(&["site"]).await;
}

#[tokio::test]
async fn one_of_five_restarts_while_another_is_down() {
    let mut cluster = TestCluster::start_voters(5).await;
    cluster.stop_node(0).await;
    cluster.stop_node(1).await;
    cluster.commit_site(2, "site").await;
    cluster.start_node(1);
    cluster.assert_sites_everywhere(&["site"]).await;
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    Wiped,
    RolledBack,
    Overwritten(&'static str),
    Truncated(&'static str),
    Deleted(&'static str),
}

fn damage_disk(cluster: &TestCluster, index: usize, damage: Damage) {
    let get_path = |name| cluster.get_state_directory(index).join(name);
    match damage {
        Damage::Wiped => cluster.wipe_disk(index),
        Damage::RolledBack => cluster.roll_back_disk(index),
        Damage::Overwritten(name) => {
            // Only the stored site name changes, so the file's structure stays valid.
            let mut bytes = fs::read(get_path(name)).unwrap();
            let offsets: Vec<_> =
                (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(b"acknowledged")).collect();
            assert!(!offsets.is_empty());
            offsets.into_iter().for_each(|offset| bytes[offset] = b'b');
            fs::write(get_path(name), bytes).unwrap();
        }
        Damage::Truncated(name) => {
            fs::File::options().write(true).open(get_path(name)).unwrap().set_len(5_000).unwrap()
        }
        Damage::Deleted(name) => fs::remove_file(get_path(name)).unwrap(),
    }
}

pub async fn save_disk_of_running_node(cluster: &mut TestCluster, index: usize) {
    cluster.stop_node(index).await;
    cluster.save_disk(index);
    cluster.start_node(index);
    cluster.wait_until_all_ready().await;
}

#[tokio::test]
async fn damaged_disk_rejoins_under_a_new_id() {
    use Damage::*;
    let mut cluster = TestCluster::start_voters(3).await;
    let cluster_id = cluster.get_node(0).get_status().cluster_id;
    let file_damages = ["log.redb", "ledger.redb"].map(|name| [Overwritten(name), Truncated(name), Deleted(name)]);
    for damage in [Wiped, RolledBack].into_iter().chain(file_damages.into_iter().flatten()) {
        let index = cluster.sort_by_leadership().await[1];
        let old_id = cluster.get_node_id(index);
        save_disk_of_running_node(&mut cluster, index).await;
        if matches!(damage, RolledBack) {
            // The leader can only detect the rollback if it received this node's acknowledgement.
            cluster
                .isolate_node(cluster.sort_by_leadership().await.into_iter().rfind(|&other| other != index).unwrap());
        }
        cluster.commit_site(index, "acknowledged").await;
        cluster.heal_network();
        cluster.stop_node(index).await;
        damage_disk(&cluster, index, damage);
        cluster.start_node(index);
        cluster.wait_for_complete_membership().await;
        assert_ne!(cluster.get_node_id(index), old_id, "{damage:?}");
        assert_eq!(cluster.get_node(index).get_status().cluster_id, cluster_id);
        cluster.assert_sites_everywhere(&["acknowledged"]).await;
    }
}

/// An entry is on two of three replicas. One of them returns with a damaged disk while the other is down.
async fn check_entry_survives_on_the_stopped_replica(damage: Damage, keeps_runtime_records: bool) {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = keeps_runtime_records;
    let [holder, damaged, lagging] = cluster.sort_by_leadership().await[..] else { unreachable!() };
    save_disk_of_running_node(&mut cluster, damaged).await;
    cluster.isolate_node(lagging);
    cluster.commit_site(holder, "acknowledged").await;
    cluster.stop_node(holder).await;
    cluster.stop_node(damaged).await;
    damage_disk(&cluster, damaged, damage);
    cluster.heal_network();
    cluster.start_node(damaged);

    cluster.wait_until_waiting_for(damaged, holder).await;
    let expected = Error::Recovering { waiting_for: vec![cluster.configs[holder].node.name.clone()] };
    assert_eq!(register_site(cluster.get_node(damaged), "refused").await, Err(expected));
    let read = tokio::time::timeout(ELECTION_DURATION, read_sites(cluster.get_node(lagging))).await;
    assert!(!matches!(read, Ok(Ok(_))), "a leader without the entry was elected");

    cluster.start_node(holder);
    cluster.wait_for_complete_membership().await;
    cluster.commit_site(damaged, "later").await;
    cluster.assert_sites_everywhere(&["acknowledged", "later"]).await;
}

#[tokio::test]
async fn entry_survives_an_old_disk_while_its_other_holder_is_down() {
    check_entry_survives_on_the_stopped_replica(Damage::RolledBack, false).await;
}

#[tokio::test]
async fn entry_survives_an_old_disk_of_the_same_boot_while_its_other_holder_is_down() {
    check_entry_survives_on_the_stopped_replica(Damage::RolledBack, true).await;
}

#[tokio::test]
async fn entry_survives_an_empty_disk_while_its_other_holder_is_down() {
    check_entry_survives_on_the_stopped_replica(Damage::Wiped, false).await;
}

#[tokio::test]
async fn entry_survives_an_empty_disk_of_the_same_boot_while_its_other_holder_is_down() {
    check_entry_survives_on_the_stopped_replica(Damage::Wiped, true).await;
}

#[tokio::test]
async fn fenced_node_refuses_a_candidate_that_its_own_log_would_allow() {
    let mut cluster = TestCluster::start_voters(3).await;
    let [holder, damaged, lagging] = cluster.sort_by_leadership().await[..] else { unreachable!() };
    save_disk_of_running_node(&mut cluster, damaged).await;
    cluster.stop_node(lagging).await;
    cluster.commit_site(holder, "acknowledged").await;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(damaged);
    // The holder answers polls, but cannot complete its own recovery.
    cluster.start_node(holder);
    let holder_faults = &cluster.get_node(holder).node.transport.faults;
    holder_faults.blocked_requests.send_replace([cluster.configs[lagging].node.consensus_address.clone()].into());
    cluster.start_stopped_nodes();

    let transport = Transport::new(&cluster.configs[0].credentials, None);
    let address = &cluster.configs[damaged].node.consensus_address;
    let get_report = async || transport.fetch_report(address).await.ok().filter(|report| report.is_leaderless);
    let report = cluster.wait_until("the damaged node handles Raft messages", get_report).await;
    let request_vote = async |last_log_id: Option<LogId>| {
        let call = Call::PreVote(VoteRequest::new(Vote::new(100, 1), last_log_id));
        transport
            .send_call::<VoteResponse<TypeConfig>>(address, report.get_identity().unwrap(), call, Duration::MAX)
            .await
    };
    assert!(request_vote(report.last_log_id).await.unwrap_err().to_string().contains("log is shorter"));
    request_vote(report.last_log_id.map(|log_id| LogId { index: log_id.index + 100, ..log_id })).await.unwrap();
    let read = tokio::time::timeout(ELECTION_DURATION, cluster.read_sites(lagging)).await;
    assert!(read.is_err(), "a leader without the entry was elected");

    cluster.heal_network();
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
}

#[tokio::test]
async fn replaced_id_never_returns() {
    let mut cluster = TestCluster::start_voters(3).await;
    let mut used_ids = vec![cluster.get_node_id(0)];
    cluster.stop_node(0).await;
    cluster.save_disk(0);
    cluster.wipe_disk(0);
    cluster.start_node(0);
    cluster.wait_for_complete_membership().await;
    used_ids.push(cluster.get_node_id(0));
    cluster.commit_site(0, "site").await;
    // With no leader, the old disk obtains its fence from reports, and learns only later that its ID is gone.
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    cluster.start_stopped_nodes();
    cluster.wait_for_complete_membership().await;
    assert!(!used_ids.contains(&cluster.get_node_id(0)));
    cluster.assert_sites_everywhere(&["site"]).await;
}

#[tokio::test]
async fn disk_from_when_the_node_was_the_only_voter_elects_nobody() {
    let mut cluster = TestCluster::start_voters(1).await;
    cluster.keeps_runtime_records = true;
    save_disk_of_running_node(&mut cluster, 0).await;
    cluster.keeps_runtime_records = false;
    for _ in 0..2 {
        let index = cluster.add_config(Role::Voter);
        cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Voter).await.unwrap();
    }
    cluster.list_all_nodes_as_peers();
    cluster.start_stopped_nodes();
    cluster.wait_for_complete_membership().await;
    cluster.commit_site(0, "acknowledged").await;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    cluster.start_node(0);
    let expected = Phase::Recovering { waiting_for: vec!["node-1".into(), "node-2".into()] };
    cluster.wait_for_status(0, |status| status.phase == expected).await;
    cluster.stop_node(0).await;
    // The others answer polls, but cannot complete their own recovery.
    for index in [1, 2] {
        cluster.start_node(index);
        let faults = &cluster.get_node(index).node.transport.faults;
        faults.blocked_requests.send_replace([cluster.configs[0].node.consensus_address.clone()].into());
    }
    cluster.start_node(0);
    let mut status = cluster.get_node(0).watch_status();
    let election = status.wait_for(|status| status.leader.is_some() && status.leader == status.node_id);
    assert!(tokio::time::timeout(ELECTION_DURATION, election).await.is_err(), "the old disk elected itself");

    cluster.heal_network();
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
}

#[tokio::test]
async fn bootstrap_flag_creates_no_second_cluster() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.stop_all_nodes().await;
    cluster.wipe_disk(0);
    cluster.wipe_disk(1);
    cluster.start_node(0);
    cluster.start_node(1);
    cluster.wait_until_waiting_for(0, 2).await;
    // Not even a corrupt disk on the last replica permits it.
    damage_disk(&cluster, 2, Damage::Truncated("log.redb"));
    cluster.start_node(2);
    cluster.wait_for_status(0, |status| status.phase == Phase::Recovering { waiting_for: Vec::new() }).await;
    for index in 0..3 {
        cluster.wait_for_requests(index, 10).await;
    }
    assert!((0..3).all(|index| cluster.get_node(index).get_status().cluster_id.is_none()));
}

#[tokio::test]
async fn full_disk_resumes_even_while_another_replica_is_down() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.commit_site(0, "before").await;
    cluster.stop_node(2).await;
    let node_id = cluster.get_node_id(0);
    let mut status = cluster.get_node(0).watch_status();
    let faults = cluster.get_node(0).node.get_current_session().unwrap().storage.faults.clone();
    faults.record_failure::<()>(Err(Fault::from(std::io::Error::from(std::io::ErrorKind::StorageFull)))).unwrap_err();
    status.wait_for(|status| status.phase == Phase::DiskFull).await.unwrap();
    cluster.commit_site(0, "resumed").await;
    cluster.assert_sites_everywhere(&["before", "resumed"]).await;
    assert_eq!(cluster.get_node_id(0), node_id);
}

#[tokio::test]
async fn full_disk_frees_the_reserve_file() {
    let cluster = TestCluster::start_voters(1).await;
    let path = cluster.configs[0].data_directory.join("consensus.reserve");
    fs::write(&path, "reserve").unwrap();
    let faults = cluster.get_node(0).node.get_current_session().unwrap().storage.faults.clone();
    faults.record_failure::<()>(Err(Fault::DiskFull)).unwrap_err();
    cluster.wait_until("the reserve is freed", async || (!path.exists()).then_some(())).await;
    cluster.commit_site(0, "resumed").await;
}
