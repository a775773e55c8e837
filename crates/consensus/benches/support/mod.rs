//! Nodes on loopback, with their data in the system's temporary directory (set TMPDIR to choose the disk).

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use pessimist_consensus::{BlobHook, Config, Consensus, Member, Peer, Role, Status};
use pessimist_protocol::pki::{self, Authority, DEFAULT_CERTIFICATE_LIFETIME, Identity};

struct NoBlobs;

impl BlobHook for NoBlobs {
    fn prepare_voters(&self, _: Consensus, _: Vec<Member>) -> BoxFuture<'static, Result<(), String>> {
        std::future::ready(Ok(())).boxed()
    }
}

/// Returns `node_count` configurations, of which the first `voter_count` form the initial cluster.
pub fn create_configs(directory: &Path, node_count: usize, voter_count: usize) -> Vec<Config> {
    let authority = Authority::generate_self_signed().unwrap();
    let listeners: Vec<_> = (0..node_count).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let create_peer = |(index, listener): (usize, &TcpListener)| {
        let address = listener.local_addr().unwrap().to_string();
        Peer { name: format!("node-{index}"), api_address: address.clone(), consensus_address: address }
    };
    let peers: Vec<_> = listeners.iter().enumerate().map(create_peer).collect();
    let create_config = |node: &Peer| {
        let data_directory = directory.join(&node.name);
        let (identity, addresses) = (Identity::new(pki::Role::Node, &node.name), [node.api_address.clone()]);
        let credentials_directory = data_directory.join("credentials");
        let credentials =
            authority.issue_credentials(&credentials_directory, &identity, &addresses, DEFAULT_CERTIFICATE_LIFETIME);
        Config {
            data_directory,
            runtime_directory: pessimist_consensus::get_runtime_directory(),
            listen_address: node.consensus_address.parse().unwrap(),
            node: node.clone(),
            role: Role::Voter,
            peers: peers[..voter_count].to_vec(),
            bootstrap: true,
            is_sole_replica: false,
            has_unique_names: false,
            credentials: credentials.unwrap(),
        }
    };
    peers.iter().map(create_config).collect()
}

/// Returns when the node is ready.
pub async fn start_node(config: &Config) -> Consensus {
    let node = Consensus::start_node(config.clone(), Arc::new(NoBlobs)).unwrap();
    node.watch_status().wait_for(Status::is_ready).await.unwrap();
    node
}

pub fn format_milliseconds(mut seconds: Vec<f64>) -> String {
    seconds.sort_by(f64::total_cmp);
    let [median, p99, max] = [0.5, 0.99, 1.0].map(|rank| 1e3 * seconds[((seconds.len() - 1) as f64 * rank) as usize]);
    format!("median {median:.2} ms, p99 {p99:.2} ms, max {max:.2} ms")
}
