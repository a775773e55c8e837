//! Leaders whose Raft heartbeats continue although they cannot drive rounds.

use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::{Cluster, wait_until};

const LISTEN_PORT_OFFSET: u16 = 300;

/// Listens on `address`, and moves it. While `blocked_name` is `name`, the proxy closes all its connections.
fn insert_proxy(address: &mut SocketAddr, name: String, blocked_name: watch::Receiver<String>) {
    let listener = std::net::TcpListener::bind(*address).unwrap();
    listener.set_nonblocking(true).unwrap();
    address.set_port(address.port() + LISTEN_PORT_OFFSET);
    let (listener, address) = (TcpListener::from_std(listener).unwrap(), *address);
    tokio::spawn(async move {
        loop {
            let (mut client, name, mut blocked_name) =
                (listener.accept().await.unwrap().0, name.clone(), blocked_name.clone());
            let forward_bytes = async move {
                tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(address).await?).await
            };
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = blocked_name.wait_for(|blocked_name| *blocked_name == name) => {}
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
        insert_proxy(&mut config.raft_listen_address, config.name.clone(), blocked_name.subscribe());
    })
    .await;
    blocked_name.send_replace(cluster.configs[cluster.find_leader().await].name.clone());
    // The score of the initial model needs a follower's read barrier.
    cluster.start_run(1).await;
    cluster.wait_until_opened(1).await;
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
