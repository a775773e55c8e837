//! Seeded sequences of faults under load. Every read must contain every write that was acknowledged before it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::cluster::{TestCluster, read_sites, register_site};
use crate::Consensus;

const FAULT_COUNT: usize = 12;

type SiteNames = Arc<Mutex<BTreeSet<String>>>;

/// Sites that a read returned also count as acknowledged: a later read must not lose them.
async fn run_client(node: Consensus, acknowledged: SiteNames) {
    while !node.stop_requested.is_cancelled() {
        let name = format!("site-{}", rand::random::<u64>());
        if register_site(&node, &name).await.is_ok() {
            acknowledged.lock().unwrap().insert(name);
        }
        let expected = acknowledged.lock().unwrap().clone();
        if let Ok(mut sites) = read_sites(&node).await {
            assert!(sites.is_superset(&expected), "a read lacks {:?}", &expected - &sites);
            acknowledged.lock().unwrap().append(&mut sites);
        }
        sleep(Duration::from_millis(20)).await;
    }
}

async fn run_faults(voter_count: usize, seed: u64, has_archive: bool, power_loss_probability: f64) {
    let (mut random, mut power_random) = (StdRng::seed_from_u64(seed), StdRng::seed_from_u64(!seed));
    let mut archive_random = StdRng::seed_from_u64(seed + 1);
    let mut cluster = TestCluster::start_cluster(voter_count, has_archive).await;
    cluster.stop_all_nodes().await;
    (0..voter_count).for_each(|index| cluster.save_disk(index));
    let acknowledged = SiteNames::default();
    let mut clients = JoinSet::new();
    let mut start_stopped_nodes = |cluster: &mut TestCluster| {
        for index in 0..voter_count {
            if cluster.nodes[index].is_none() {
                cluster.start_node(index);
                clients.spawn(run_client(cluster.get_node(index).clone(), acknowledged.clone()));
            }
        }
    };
    start_stopped_nodes(&mut cluster);
    for fault_index in 0..FAULT_COUNT {
        cluster.wait_for_complete_membership().await;
        cluster.commit_site(fault_index % voter_count, &format!("healed-{fault_index}")).await;
        // Every node has now caught up, so a new minority may lose its disks.
        for index in 0..voter_count {
            cluster.read_sites(index).await;
        }
        if has_archive {
            cluster.set_archive_reachable(archive_random.random_bool(0.8));
        }
        let mut indexes: Vec<_> = (0..voter_count).collect();
        indexes.shuffle(&mut random);
        for _ in 0..random.random_range(0..=voter_count) {
            let (source, destination) = (random.random_range(0..voter_count), random.random_range(0..voter_count));
            cluster.block_link(source, destination);
        }
        sleep(Duration::from_millis(random.random_range(0..300))).await;
        for (position, &index) in indexes.iter().take(random.random_range(0..=voter_count)).enumerate() {
            cluster.keeps_runtime_records = !power_random.random_bool(power_loss_probability);
            cluster.stop_node(index).await;
            match random.random_range(0..3) {
                0 if position < voter_count / 2 => cluster.wipe_disk(index),
                1 if position < voter_count / 2 => cluster.roll_back_disk(index),
                _ => cluster.save_disk(index),
            }
        }
        sleep(Duration::from_millis(random.random_range(0..300))).await;
        start_stopped_nodes(&mut cluster);
        // Rebuilds and suspensions begin only after seconds.
        let fault_duration = Duration::from_millis(random.random_range(0..2_500));
        sleep(if has_archive { 3 * fault_duration } else { fault_duration }).await;
        cluster.heal_network();
        if has_archive {
            cluster.set_archive_reachable(true);
        }
    }
    cluster.wait_for_complete_membership().await;
    let expected = acknowledged.lock().unwrap().clone();
    assert!(expected.len() > FAULT_COUNT);
    for index in 0..voter_count {
        assert!(cluster.read_sites(index).await.is_superset(&expected));
    }
    cluster.stop_all_nodes().await;
    clients.join_all().await;
}

fn get_seed() -> u64 {
    std::env::var("PESSIMIST_TEST_SEED").map_or(0, |seed| seed.parse().expect("PESSIMIST_TEST_SEED is an integer"))
}

#[tokio::test]
async fn three_replicas_lose_nothing() {
    run_faults(3, get_seed(), false, 1.0).await;
}

#[tokio::test]
async fn five_replicas_lose_nothing() {
    run_faults(5, get_seed(), false, 1.0).await;
}

#[tokio::test]
async fn three_replicas_with_an_archive_lose_nothing() {
    run_faults(3, get_seed(), true, 1.0).await;
}

#[tokio::test]
async fn five_replicas_with_an_archive_lose_nothing() {
    run_faults(5, get_seed(), true, 0.5).await;
}

#[tokio::test]
async fn three_replicas_lose_nothing_in_crashes_and_power_losses() {
    run_faults(3, get_seed(), false, 0.3).await;
}

#[tokio::test]
async fn five_replicas_lose_nothing_in_crashes_and_power_losses() {
    run_faults(5, get_seed(), false, 0.3).await;
}
