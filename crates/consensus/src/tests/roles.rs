//! Nodes whose configured role differs from the one in the membership.

use std::collections::{BTreeMap, BTreeSet};

use pessimist_ledger::{Blob, Command, Response, TaskCommand, TaskRevision};
use pessimist_types::Hash;

use super::cluster::TestCluster;
use crate::Role;
use crate::types::{Membership, NodeRecord, list_members};

#[tokio::test]
async fn role_changes_only_through_a_removal() {
    let mut cluster = TestCluster::start_voters(3).await;
    let peer = cluster.configs[2].node.clone();
    for (old_role, new_role) in [(Role::Voter, Role::Worker), (Role::Worker, Role::Voter)] {
        cluster.stop_node(2).await;
        cluster.configs[2].role = new_role;
        cluster.start_node(2);
        let find_refusal = async || {
            assert!(!cluster.get_node(2).get_status().is_ready(), "the node took another role");
            cluster.get_node(2).get_contact().registration_refusal
        };
        let refusal = cluster.wait_until("the leader refuses the role", find_refusal).await;
        assert!(refusal.contains("remove it before you add it in another role"), "{refusal}");
        cluster.read_sites(0).await;
        let member = &cluster.get_node(0).get_status().members[2];
        assert_eq!((member.role, member.is_voter), (old_role, old_role == Role::Voter));

        let leader = cluster.get_node(0);
        cluster.wait_until("the removal commits", async || leader.remove_node(&peer.name).await.ok()).await;
        cluster
            .wait_until("the admission commits", async || leader.admit_node(peer.clone(), new_role).await.ok())
            .await;
        cluster.wait_for_complete_membership().await;
        assert_eq!(cluster.get_node(2).get_contact().registration_refusal, None);
    }
}

#[test]
fn voter_with_the_stored_role_of_a_worker_is_listed_as_a_voter() {
    let record = NodeRecord { role: Role::Worker, ..NodeRecord::default() };
    let membership = Membership::new(vec![BTreeSet::from([1])], BTreeMap::from([(1, record)])).unwrap();
    assert_eq!(list_members(&membership)[0].role, Role::Voter);
}

/// See `journal/bugs/open/bug-worker-key-commits-reference-command.md`.
#[tokio::test]
#[should_panic(expected = "the worker has stored a reference command")]
async fn worker_cannot_store_a_new_reference_command() {
    let mut cluster = TestCluster::start_voters(1).await;
    let index = cluster.add_config(Role::Worker);
    cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Worker).await.unwrap();
    cluster.start_node(index);
    cluster.wait_for_complete_membership().await;
    let (hash, task_text) = (Hash::digest_bytes(b"bundle"), "reference.command = ['true']".into());
    let revision = TaskRevision { bundle: hash, name: "task".into(), task_hash: hash, task_text };
    let archive = Blob { hash, size_bytes: 6, holders: vec![cluster.get_node_id(0)] };
    let command = Command::Task(TaskCommand::Store { revision, archive });
    let store_revision = async || cluster.get_node(index).propose_command(command.clone()).await.ok();
    let response = cluster.wait_until("the leader answers", store_revision).await;
    assert_ne!(response, Response::Done, "the worker has stored a reference command");
}
