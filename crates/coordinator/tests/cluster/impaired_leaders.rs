//! Nodes whose links or disks are impaired while Raft's heartbeats continue.

use std::net::SocketAddr;
use std::time::Duration;

use pessimist_ledger::{RunStatus, TaskId};
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::tls::create_http_client_builder;
use pessimist_protocol::wire::AVOID_HEADER;
use pessimist_types::Hash;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::{Cluster, create_client, wait_until};

const LISTEN_PORT_OFFSET: u16 = 300;

/// Listens on `address`, and moves it. While `blocked_name` contains `name`, the proxy closes all its connections. It holds each new
/// connection for `setup_delay`.
fn insert_proxy(address: &mut SocketAddr, name: String, blocked_name: watch::Receiver<String>, setup_delay: Duration) {
    let listener = std::net::TcpListener::bind(*address).unwrap();
    listener.set_nonblocking(true).unwrap();
    address.set_port(address.port() + LISTEN_PORT_OFFSET);
    let (listener, address) = (TcpListener::from_std(listener).unwrap(), *address);
    tokio::spawn(async move {
        loop {
            let (mut client, name, mut blocked_name) =
                (listener.accept().await.unwrap().0, name.clone(), blocked_name.clone());
            let forward_bytes = async move {
                tokio::time::sleep(setup_delay).await;
                tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(address).await?).await
            };
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = blocked_name.wait_for(|blocked_name| blocked_name.contains(&name)) => {}
                    _ = forward_bytes => {}
                }
            });
        }
    });
}

#[tokio::test]
async fn leader_that_accepts_no_raft_connection_is_replaced() {
    let blocked_name = watch::Sender::new(String::new());
    let cluster = Cluster::start_with(3, 0, 3, |config| {
        insert_proxy(&mut config.raft_listen_address, config.name.clone(), blocked_name.subscribe(), Duration::ZERO);
    })
    .await;
    blocked_name.send_replace(cluster.configs[cluster.find_leader().await].name.clone());
    // The score of the initial model needs a follower's read barrier.
    cluster.start_run(1).await;
    cluster.wait_until_opened(1).await;
}

#[tokio::test]
async fn follower_without_api_links_sends_its_sites_away_and_refuses_to_score() {
    let blocked_name = watch::Sender::new(String::new());
    let cluster = Cluster::start_with(3, 0, 3, |config| {
        insert_proxy(&mut config.api_listen_address, config.name.clone(), blocked_name.subscribe(), Duration::ZERO);
    })
    .await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let index = (cluster.find_leader().await + 1) % 3;
    let http = create_http_client_builder(cluster.sites[0].get_credentials()).build().unwrap();
    let wait_for_avoid_header = async |is_expected| {
        let has_header = async || {
            let reply = http.get(format!("https://{}/v1/ping", cluster.get_address(index))).send().await.ok()?;
            (reply.headers().contains_key(AVOID_HEADER) == is_expected).then_some(())
        };
        wait_until("the follower's advice to its sites changes", has_header).await;
    };
    blocked_name.send_replace([1, 2].map(|offset| cluster.configs[(index + offset) % 3].name.clone()).join(" "));
    wait_for_avoid_header(true).await;

    // The follower lacks this model, and a fetch over a link that drops its packets would outlast the leader's hedge.
    let key = serde_json::json!({
        "task": TaskId::FIRST, "run": round.run, "round": round.round, "active_site_count": 3,
        "model_hash": Hash::digest_bytes(b"model"), "reference_digest": Hash::digest_bytes(&[]),
        "software_version": format!("{} with learner {}", env!("CARGO_PKG_VERSION"), pessimist_learn::LEARNER_VERSION),
    });
    let node = create_client(Credentials::load_directory(&cluster.configs[index].credentials_directory).unwrap());
    let is_refused = async || {
        let body = serde_json::json!({"key": key, "uploads": []}).to_string().into();
        let error = cluster.call_node(&node, index, "POST", "/v1/internal/scores", body).await.err()?;
        (error.message == "it cannot reach the leader").then_some(())
    };
    wait_until("the follower refuses to score", is_refused).await;

    blocked_name.send_replace(String::new());
    wait_for_avoid_header(false).await;
}

#[tokio::test]
async fn leader_with_a_full_disk_is_replaced() {
    let mut cluster = Cluster::start_with_sites(3).await;
    // Only node 0 is up to date when the second node returns, so it wins the election.
    cluster.stop_node(1);
    cluster.administrator.register_sites(vec!["further site".parse().unwrap()]).await.unwrap();
    cluster.stop_node(2);
    cluster.stop_node(0);
    cluster.configs[0].storage.reserved_bytes = 1 << 60;
    [0, 1].into_iter().for_each(|index| cluster.start_node(index));
    cluster.wait_until_ready(1).await;
    cluster.start_node(2);
    wait_until("another node leads", async || (cluster.find_leader().await != 0).then_some(())).await;
}

#[tokio::test]
async fn replicas_answer_pings_although_a_handshake_exceeds_their_timeout() {
    let blocked_name = watch::Sender::new(String::new());
    let cluster = Cluster::start_with(3, 0, 1, |config| {
        let (name, setup_delay) = (config.name.clone(), Duration::from_millis(1100));
        insert_proxy(&mut config.api_listen_address, name, blocked_name.subscribe(), setup_delay);
    })
    .await;
    let are_all_reachable = async || {
        let reports = cluster.administrator.get_status().await.ok()?.node_reports;
        reports.iter().all(|report| report.is_reachable).then_some(())
    };
    wait_until("every replica is reachable", are_all_reachable).await;
}

#[tokio::test]
async fn check_that_fails_on_full_disks_delays_the_run() {
    let mut cluster = Cluster::start_with_sites(3).await;
    cluster.administrator.list_tasks().await.unwrap();
    let restart_nodes = |cluster: &mut Cluster, reserved_bytes| {
        (0..3).for_each(|index| cluster.stop_node(index));
        cluster.configs.iter_mut().for_each(|config| config.storage.reserved_bytes = reserved_bytes);
        (0..3).for_each(|index| cluster.start_node(index));
    };
    restart_nodes(&mut cluster, 1 << 60);
    for index in 0..3 {
        let is_full = async || {
            let health = cluster.administrator.get_node_health(cluster.get_address(index)).await.ok()?;
            health.has_problem(pessimist_protocol::wire::NodeProblemKind::DiskFull).then_some(())
        };
        wait_until("the disk is full", is_full).await;
    }
    cluster.set_check_behavior("echo >> state/attempts; exit 1");
    let run = cluster.start_run(1).await;
    // The leader makes three attempts, and each follower one, before a run fails.
    let is_decided = async || {
        assert_eq!(cluster.administrator.get_run(run.run).await.unwrap().status, RunStatus::Running);
        std::fs::read(cluster.directory.path().join("state/attempts")).ok().filter(|attempts| attempts.len() > 6)
    };
    wait_until("the leader repeats the check", is_decided).await;
    cluster.set_check_behavior("echo 100");
    restart_nodes(&mut cluster, 0);
    cluster.wait_until_opened(1).await;
}
