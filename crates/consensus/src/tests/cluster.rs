//! The test cluster. Its commands register sites, so the ledger's contents are a set of names.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use pessimist_ledger::{Command, NodeId, Queries, Response};
use pessimist_protocol::pki::{self, Authority, Credentials, DEFAULT_CERTIFICATE_LIFETIME, Root};
use pessimist_types::Hash;
use tempfile::TempDir;
use tokio::sync::watch;

use crate::node::Node;
use crate::{
    BlobHook, BlobSource, Config, Consensus, Error, Member, Peer, Phase, Role, Status, get_runtime_record_path,
};

/// Only a hang exceeds this, even on a loaded machine.
const HANG_TIMEOUT: Duration = Duration::from_secs(90);

/// Records the voter names of each call, and blocks while `is_blocked` is true.
#[derive(Default)]
pub struct TestHook {
    pub calls: Mutex<Vec<Vec<String>>>,
    pub is_blocked: watch::Sender<bool>,
}

impl BlobHook for TestHook {
    fn prepare_voters(&self, _: Consensus, voters: Vec<Member>) -> BoxFuture<'static, Result<(), String>> {
        self.calls.lock().unwrap().push(voters.into_iter().map(|voter| voter.peer.name).collect());
        let mut is_blocked = self.is_blocked.subscribe();
        async move { is_blocked.wait_for(|is_blocked| !is_blocked).await.map(drop).map_err(|error| error.to_string()) }
            .boxed()
    }
}

impl BlobSource for TestHook {
    fn load_blob(&self, _: Hash) -> BoxFuture<'_, Result<Option<Bytes>, String>> {
        unreachable!("no command names a blob")
    }
}

pub struct TestCluster {
    pub configs: Vec<Config>,
    pub nodes: Vec<Option<Consensus>>,
    pub hook: Arc<TestHook>,
    pub directory: TempDir,
    pub runtime_directory: TempDir,
    /// If false, every stop is a power loss.
    pub keeps_runtime_records: bool,
    /// Pairs for `block_link`, which stay blocked when a node starts.
    pub blocked_links: Vec<(usize, usize)>,
    pub root: Root,
    authority: Authority,
    /// A loopback address of this cluster's own, so that no other test takes the port of a stopped node.
    host: Ipv4Addr,
}

impl TestCluster {
    /// Configures `voter_count` nodes, all with the bootstrap flag, and starts none.
    pub fn new(voter_count: usize) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init().ok();
        let (root, authority) = Root::generate_cluster().unwrap();
        let mut cluster = Self {
            configs: Vec::new(),
            nodes: Vec::new(),
            hook: Arc::default(),
            directory: TempDir::new().unwrap(),
            runtime_directory: TempDir::new_in("/dev/shm").unwrap(),
            keeps_runtime_records: false,
            blocked_links: Vec::new(),
            root,
            authority,
            host: Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)),
        };
        for _ in 0..voter_count {
            cluster.add_config(Role::Voter);
        }
        cluster.list_all_nodes_as_peers();
        cluster
    }

    pub async fn start_voters(voter_count: usize) -> Self {
        let mut cluster = Self::new(voter_count);
        cluster.start_stopped_nodes();
        cluster.wait_until_all_ready().await;
        cluster
    }

    pub fn issue_credentials(&self, role: pki::Role, name: &str) -> Credentials {
        let directory = self.directory.path().join(format!("credentials-{name}"));
        let identity = pki::Identity::new(role, name);
        self.authority
            .issue_credentials(&directory, &identity, &["localhost:1".into()], DEFAULT_CERTIFICATE_LIFETIME)
            .unwrap()
    }

    /// Returns the index of a new, stopped node.
    pub fn add_config(&mut self, role: Role) -> usize {
        let index = self.configs.len();
        let name = format!("node-{index}");
        let listen_address = SocketAddr::from((self.host, 8600 + index as u16));
        self.configs.push(Config {
            data_directory: self.directory.path().join(&name),
            runtime_directory: self.runtime_directory.path().join(&name),
            listen_address,
            credentials: self.issue_credentials(pki::Role::Node, &name),
            node: Peer { api_address: format!("{name}:1"), name, consensus_address: listen_address.to_string() },
            role,
            peers: self.configs.first().map(|config| config.peers.clone()).unwrap_or_default(),
            bootstrap: true,
            is_sole_replica: false,
            has_unique_names: false,
        });
        self.nodes.push(None);
        index
    }

    pub fn list_all_nodes_as_peers(&mut self) {
        let peers: Vec<_> = self.configs.iter().map(|config| config.node.clone()).collect();
        self.configs.iter_mut().for_each(|config| config.peers = peers.clone());
    }

    /// Changes both addresses of every node, unless `offset` is 0.
    pub fn shift_ports(&mut self, offset: u16) {
        for config in &mut self.configs {
            config.listen_address.set_port(config.listen_address.port() + offset);
            config.node.consensus_address = config.listen_address.to_string();
            config.node.api_address = format!("{}:{}", config.node.name, 1 + offset);
        }
        self.list_all_nodes_as_peers();
    }

    pub fn get_node(&self, index: usize) -> &Consensus {
        self.nodes[index].as_ref().expect("the node is running")
    }

    pub fn get_node_id(&self, index: usize) -> NodeId {
        self.get_node(index).get_status().node_id.unwrap()
    }

    pub fn list_running_indexes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].is_some()).collect()
    }

    pub fn start_node(&mut self, index: usize) {
        let (node, hook) = (Node::new(self.configs[index].clone()).unwrap(), self.hook.clone());
        // The node's thread sends requests as soon as it exists.
        for &(source, destination) in &self.blocked_links {
            self.block_link(source, destination);
            self.block_link_at(index, &node, source, destination);
        }
        let node = Consensus::spawn_node(node, hook.clone()).unwrap();
        self.nodes[index] = Some(node.clone());
        let runtime = node.runtime.clone();
        runtime.spawn(async move { node.maintain_archive(&*hook).await });
    }

    pub fn start_stopped_nodes(&mut self) {
        for index in 0..self.nodes.len() {
            if self.nodes[index].is_none() {
                self.start_node(index);
            }
        }
    }

    pub async fn stop_node(&mut self, index: usize) {
        self.nodes[index].take().expect("the node is running").stop_node().await;
        if !self.keeps_runtime_records {
            self.delete_runtime_record(index);
        }
    }

    pub fn delete_runtime_record(&self, index: usize) {
        let config = &self.configs[index];
        fs::remove_file(get_runtime_record_path(&config.runtime_directory, &config.node.consensus_address)).unwrap();
    }

    pub async fn stop_all_nodes(&mut self) {
        for index in self.list_running_indexes() {
            self.stop_node(index).await;
        }
    }

    pub fn get_state_directory(&self, index: usize) -> PathBuf {
        self.configs[index].data_directory.join("consensus")
    }

    pub fn wipe_disk(&self, index: usize) {
        fs::remove_dir_all(&self.configs[index].data_directory).unwrap();
    }

    /// Keeps a copy of a stopped node's Raft state for `roll_back_disk`.
    pub fn save_disk(&self, index: usize) {
        replace_directory(&self.get_state_directory(index), &self.directory.path().join(format!("saved-{index}")));
    }

    pub fn roll_back_disk(&self, index: usize) {
        replace_directory(&self.directory.path().join(format!("saved-{index}")), &self.get_state_directory(index));
    }

    /// Loses every packet from `source` to `destination`: the requests of the first, and the replies to the second.
    pub fn block_link(&self, source: usize, destination: usize) {
        for index in self.list_running_indexes() {
            self.block_link_at(index, &self.get_node(index).node, source, destination);
        }
    }

    /// Applies the part of `block_link` that concerns `node`, whose index is `index`.
    fn block_link_at(&self, index: usize, node: &Node, source: usize, destination: usize) {
        let get_address = |index: usize| self.configs[index].node.consensus_address.clone();
        let faults = &node.transport.faults;
        if index == source {
            faults.blocked_requests.send_if_modified(|addresses| addresses.insert(get_address(destination)));
        }
        if index == destination {
            faults.blocked_replies.send_if_modified(|addresses| addresses.insert(get_address(source)));
        }
    }

    pub fn isolate_node(&self, index: usize) {
        for other in (0..self.nodes.len()).filter(|&other| other != index) {
            self.block_link(index, other);
            self.block_link(other, index);
        }
    }

    pub fn set_round_trip(&self, duration: Duration) {
        for consensus in self.nodes.iter().flatten() {
            consensus.node.transport.faults.round_trip.send_replace(duration);
        }
    }

    pub fn heal_network(&self) {
        for consensus in self.nodes.iter().flatten() {
            consensus.node.transport.faults.blocked_requests.send_replace(BTreeSet::new());
            consensus.node.transport.faults.blocked_replies.send_replace(BTreeSet::new());
        }
    }

    pub async fn wait_until<T>(&self, description: &str, mut get_result: impl AsyncFnMut() -> Option<T>) -> T {
        let start = Instant::now();
        loop {
            if let Some(result) = get_result().await {
                return result;
            }
            let statuses: Vec<_> = self.nodes.iter().map(|node| node.as_ref().map(Consensus::get_status)).collect();
            assert!(start.elapsed() < HANG_TIMEOUT, "timed out waiting until {description}: {statuses:#?}");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    pub async fn wait_for_status(&self, index: usize, predicate: impl Fn(&Status) -> bool) {
        let description = format!("node {index} has the expected status");
        self.wait_until(&description, async || predicate(&self.get_node(index).get_status()).then_some(())).await;
    }

    /// Waits until a node has sent `count` more requests, which shows that its retry loop has run.
    pub async fn wait_for_requests(&self, index: usize, count: usize) {
        let count_requests = || self.get_node(index).node.transport.faults.request_count.load(Ordering::Relaxed);
        let expected_count = count_requests() + count;
        self.wait_until("the node has retried", async || (count_requests() >= expected_count).then_some(())).await;
    }

    pub async fn wait_until_waiting_for(&self, index: usize, unreachable_index: usize) {
        let expected = Phase::Recovering { waiting_for: vec![self.configs[unreachable_index].node.name.clone()] };
        self.wait_for_status(index, |status| status.phase == expected).await;
    }

    pub async fn wait_until_all_ready(&self) {
        for index in self.list_running_indexes() {
            self.wait_for_status(index, Status::is_ready).await;
        }
    }

    /// Returns the indexes of all running nodes, with the leader first.
    pub async fn sort_by_leadership(&self) -> Vec<usize> {
        self.wait_until("there is a leader", async || {
            let mut indexes = self.list_running_indexes();
            let get_status = |index: usize| self.get_node(index).get_status();
            indexes.sort_by_cached_key(|&index| {
                std::cmp::Reverse((get_status(index).term, get_status(index).is_leader()))
            });
            get_status(indexes[0]).is_leader().then_some(indexes)
        })
        .await
    }

    /// Retries until the command is acknowledged.
    pub async fn commit_site(&self, index: usize, name: &str) {
        self.wait_until("a command commits", async || register_site(self.get_node(index), name).await.ok()).await;
    }

    pub async fn read_sites(&self, index: usize) -> BTreeSet<String> {
        self.wait_until("a read succeeds", async || read_sites(self.get_node(index)).await.ok()).await
    }

    pub async fn assert_sites_everywhere(&self, expected: &[&str]) {
        for index in self.list_running_indexes() {
            assert_eq!(Vec::from_iter(self.read_sites(index).await), expected, "node {index}");
        }
    }

    /// Waits until the members are exactly the running nodes, and all replicas among them are voters.
    pub async fn wait_for_complete_membership(&self) {
        self.wait_until("the membership is complete", async || {
            let statuses: Vec<_> = self.nodes.iter().flatten().map(Consensus::get_status).collect();
            let running_ids: BTreeSet<_> = statuses.iter().map(|status| status.node_id).collect();
            let is_complete = |status: &Status| {
                status.is_ready()
                    && status.members.iter().map(|member| Some(member.id)).collect::<BTreeSet<_>>() == running_ids
                    && status.members.iter().all(|member| member.is_voter == (member.role == Role::Voter))
            };
            statuses.iter().all(is_complete).then_some(())
        })
        .await;
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.nodes.iter().flatten().for_each(|node| futures::executor::block_on(node.stop_node()));
    }
}

pub fn replace_directory(source: &Path, destination: &Path) {
    fs::remove_dir_all(destination).ok();
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

pub async fn register_site(node: &Consensus, name: &str) -> Result<(), Error> {
    let response = node.propose_command(Command::RegisterSites { sites: vec![name.parse().unwrap()] }).await?;
    assert_eq!(response, Response::Done);
    Ok(())
}

pub async fn read_sites(node: &Consensus) -> Result<BTreeSet<String>, Error> {
    node.wait_for_read_barrier().await?;
    let sites = node.read_ledger(|ledger| ledger.list_sites(None, usize::MAX))?;
    Ok(sites.map_err(Error::from_unavailable)?.into_iter().map(|site| site.id.to_string()).collect())
}
