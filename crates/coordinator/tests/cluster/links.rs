//! Links between the replicas that pass pings, but pass blobs or entries slowly or not at all.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pessimist_protocol::wire::RunParameters;
use pessimist_types::{Hash, Upload, UploadStatus};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Cluster, get_site_id};

/// A TLS handshake, a ping and an administrator's request are shorter than this.
const BLOCK_BYTES: usize = 8 << 10;
const LISTEN_PORT_OFFSET: u16 = 300;

/// What a proxy does with each full block that it receives for its node.
#[derive(Clone, Copy)]
enum LinkFault {
    Delay(Duration),
    Disconnect,
}

async fn forward_connection(mut client: TcpStream, address: SocketAddr, get_fault: impl Fn() -> Option<LinkFault>) {
    let Ok(mut server) = TcpStream::connect(address).await else { return };
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let forward_requests = async {
        let mut block = vec![0; BLOCK_BYTES];
        while let length @ 1.. = client_reader.read(&mut block).await? {
            match get_fault().filter(|_| length == BLOCK_BYTES) {
                Some(LinkFault::Delay(delay)) => tokio::time::sleep(delay).await,
                Some(LinkFault::Disconnect) => break,
                None => {}
            }
            server_writer.write_all(&block[..length]).await?;
        }
        std::io::Result::Ok(())
    };
    tokio::select! {
        _ = forward_requests => {}
        _ = tokio::io::copy(&mut server_reader, &mut client_writer) => {}
    }
}

/// Listens on `address`, and moves it.
fn insert_proxy(address: &mut SocketAddr, fault: LinkFault, is_faulty: Arc<AtomicBool>) {
    let listener = std::net::TcpListener::bind(*address).unwrap();
    listener.set_nonblocking(true).unwrap();
    address.set_port(address.port() + LISTEN_PORT_OFFSET);
    let (listener, address) = (TcpListener::from_std(listener).unwrap(), *address);
    tokio::spawn(async move {
        loop {
            let (client, is_faulty) = (listener.accept().await.unwrap().0, is_faulty.clone());
            let get_fault = move || is_faulty.load(Ordering::Relaxed).then_some(fault);
            tokio::spawn(forward_connection(client, address, get_fault));
        }
    });
}

/// Starts three replicas behind proxies, applies `fault` to the followers' proxies, and returns the leader's index.
async fn start_with_faulty_links(fault: LinkFault) -> (Cluster, usize) {
    let switches: [Arc<AtomicBool>; 3] = Default::default();
    let cluster = Cluster::start_with(3, 0, 3, |config| {
        let index = config.nodes.iter().position(|node| node.name == config.name).unwrap();
        insert_proxy(&mut config.api_listen_address, fault, switches[index].clone());
    })
    .await;
    let leader = cluster.find_leader().await;
    for (index, is_faulty) in switches.iter().enumerate() {
        is_faulty.store(index != leader, Ordering::Relaxed);
    }
    (cluster, leader)
}

#[tokio::test]
async fn leader_that_cannot_deliver_a_model_is_replaced() {
    let (cluster, _) = start_with_faulty_links(LinkFault::Disconnect).await;
    cluster.start_run(1).await;
    // The round opens only after the initial model has two copies, and only the first leader receives one.
    cluster.wait_until_opened(1).await;
}

#[tokio::test]
async fn upload_is_acknowledged_although_its_copy_takes_over_a_minute() {
    // The 17 MB upload has over 2,000 blocks.
    let (cluster, node_index) = start_with_faulty_links(LinkFault::Delay(Duration::from_millis(30))).await;
    let learner_settings = Some(r#"{"probe_count": 64, "critic_widths": [2048, 2048]}"#.into());
    let parameters = RunParameters { learner_settings, ..Cluster::create_run_parameters(1) };
    cluster.administrator.start_run(parameters, None).await.unwrap();
    let bytes = cluster.create_tensors(0, &cluster.wait_until_opened(1).await).await.to_bytes();
    assert!(bytes.len() > 2000 * BLOCK_BYTES, "the upload has only {} bytes", bytes.len());
    let (site, hash) = (get_site_id(0), Hash::digest_bytes(&bytes));
    let path = format!("/v1/sites/{site}/uploads/1?hash={hash}&size_bytes={}", bytes.len());
    let reply = cluster.call_available_node(&cluster.sites[0], node_index, "PUT", &path, bytes.into()).await;
    assert_eq!(serde_json::from_slice::<Upload>(&reply.unwrap()).unwrap().status, UploadStatus::Pending);
}

/// journal/bugs/open/bug-leader-cannot-replicate-behind-proxy.md
#[tokio::test]
#[should_panic(expected = "every node is ready, although nothing commits")]
async fn leader_that_cannot_replicate_an_entry_is_not_ready() {
    let is_faulty = Arc::<AtomicBool>::default();
    let cluster = Cluster::start_with(3, 0, 1, |config| {
        insert_proxy(&mut config.raft_listen_address, LinkFault::Disconnect, is_faulty.clone());
    })
    .await;
    is_faulty.store(true, Ordering::Relaxed);
    let sites = (1..20_000).map(get_site_id).collect();
    tokio::time::timeout(Duration::from_secs(20), cluster.administrator.register_sites(sites)).await.ok();
    // An election makes the nodes unready for a moment.
    for _ in 0..20 {
        let get_health = |index| cluster.administrator.get_node_health(cluster.get_address(index));
        let reports = futures::future::join_all((0..3).map(get_health)).await;
        assert!(
            reports.iter().flatten().any(|health| !health.is_ready),
            "every node is ready, although nothing commits"
        );
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
