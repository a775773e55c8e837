//! Starts and stops nodes, and plays the administrator and the sites.

use std::cell::OnceCell;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::PathBuf;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pessimist_coordinator::{CoordinatorConfig, NodeConfig, SandboxConfig, StorageConfig, run_coordinator};
use pessimist_learn::GlobalModel;
use pessimist_ledger::{Round, RoundStatus, RoundTiming, Run, UploadHeader};
use pessimist_nn::TensorMap;
use pessimist_protocol::pki::{Authority, Credentials, DEFAULT_CERTIFICATE_LIFETIME, Identity, Role};
use pessimist_protocol::tls::create_http_client_builder;
use pessimist_protocol::wire::{AddNodeRequest, ApiError, PageQuery, RunParameters};
use pessimist_protocol::{Client, ClientOptions};
use pessimist_reference_check::TaskBundle;
use pessimist_round::UploadFile;
use pessimist_types::{Hash, RejectionReason, SiteId, Upload};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

/// Only a hang reaches this, even on an overloaded machine.
const TEST_TIMEOUT: Duration = Duration::from_secs(180);

/// All nodes share this process's CPU time. With a cluster for each core, their heartbeats starve the scoring threads.
static TEST_SLOTS: Semaphore = Semaphore::const_new(8);

thread_local! {
    /// Held until the test's thread ends, so that one test may start several clusters.
    static TEST_SLOT: OnceCell<SemaphorePermit<'static>> = const { OnceCell::new() };
}

pub const TASK_TEXT: &str = r#"
name = "toy"
step_seconds = 1
discount = 0.9
[columns]
timestamp = "timestamp"
reward = "reward"
[[observations]]
name = "position"
min = -1.0
max = 1.0
[[actions]]
name = "force"
min = -1.0
max = 1.0
[reference]
command = ["sh", "check.sh"]
"#;

/// Runs `state/behavior.sh` in the cluster's directory, with the node's name in `$node`.
const CHECK_SCRIPT: &str = r#"cd "${PWD%/data/checks/*}"; node=${PWD##*/}; cd ..
for path in state/version-*; do cmp -s "$1" $path && cat state/score-${path#*-} && exit; done
. state/behavior.sh"#;

const LEARNER_SETTINGS: &str = r#"{"probe_count": 64, "policy_step_count": 8}"#;

pub struct Cluster {
    pub directory: TempDir,
    pub authority: Authority,
    pub configs: Vec<CoordinatorConfig>,
    pub administrator: Client,
    /// Named "site 0", "site 1" and so on.
    pub sites: Vec<Client>,
    running_nodes: Vec<Option<(oneshot::Sender<()>, JoinHandle<()>)>>,
}

/// Polls until `probe` returns a value.
pub async fn wait_until<T>(description: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = probe().await {
            return value;
        }
        assert!(start.elapsed() < TEST_TIMEOUT, "timeout while waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub fn create_client(credentials: Credentials) -> Client {
    Client::new(credentials, ClientOptions { retry_timeout: TEST_TIMEOUT, ..ClientOptions::default() }).unwrap()
}

pub fn get_site_id(index: usize) -> SiteId {
    format!("site {index}").parse().unwrap()
}

impl Cluster {
    /// Starts three replicas and registers `site_count` sites.
    pub async fn start_with_sites(site_count: usize) -> Self {
        Self::start_with(3, 0, site_count, |_| {}).await
    }

    pub async fn start_with(
        replica_count: usize,
        worker_count: usize,
        site_count: usize,
        edit_config: impl Fn(&mut CoordinatorConfig),
    ) -> Self {
        if TEST_SLOT.with(|slot| slot.get().is_none()) {
            let permit = TEST_SLOTS.acquire().await.unwrap();
            TEST_SLOT.with(|slot| slot.set(permit).unwrap());
        }
        let (directory, authority) = (TempDir::new().unwrap(), Authority::generate_self_signed().unwrap());
        // With a random loopback address, concurrent tests cannot take a stopped node's ports.
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let create_node = |index: usize| NodeConfig {
            name: format!("node-{index}"),
            api_address: SocketAddr::from((host, 9100 + index as u16)).to_string(),
            raft_address: SocketAddr::from((host, 9200 + index as u16)).to_string(),
            worker: index >= replica_count,
        };
        let nodes: Vec<NodeConfig> = (0..replica_count + worker_count).map(create_node).collect();
        let addresses: Vec<String> = nodes.iter().map(|node| node.api_address.clone()).collect();
        let issue_credentials = |role, name: &str| {
            let (path, identity) = (directory.path().join(name).join("credentials"), Identity::new(role, name));
            authority.issue_credentials(&path, &identity, &addresses, DEFAULT_CERTIFICATE_LIFETIME).unwrap()
        };
        let create_config = |node: &NodeConfig| {
            issue_credentials(Role::Node, &node.name);
            let mut config = CoordinatorConfig {
                initial_archive: None,
                name: node.name.clone(),
                zone: None,
                shard: false,
                data_directory: directory.path().join(&node.name).join("data"),
                credentials_directory: directory.path().join(&node.name).join("credentials"),
                initial_task: Some(directory.path().join("task")),
                api_listen_address: node.api_address.parse().unwrap(),
                raft_listen_address: node.raft_address.parse().unwrap(),
                probe_listen_address: None,
                scoring_thread_count: Some(2.try_into().unwrap()),
                certificate_lifetime_seconds: None,
                exclusion_delay_seconds: None,
                is_sole_replica: false,
                replacement_delay_seconds: None,
                has_unique_names: false,
                allows_research_settings: false,
                storage: StorageConfig::default(),
                sandbox: SandboxConfig { allowed_paths: vec![directory.path().join("state")], ..Default::default() },
                nodes: nodes.clone(),
            };
            if !node.worker {
                authority.save_files(&config.credentials_directory).unwrap();
            }
            edit_config(&mut config);
            config
        };
        let configs = nodes.iter().map(create_config).collect();
        let administrator = create_client(issue_credentials(Role::Operator, "operator"));
        let sites = (0..site_count)
            .map(|index| create_client(issue_credentials(Role::Site, get_site_id(index).as_str())))
            .collect();
        let running_nodes = nodes.iter().map(|_| None).collect();
        let mut cluster = Self { directory, authority, configs, administrator, sites, running_nodes };

        for name in ["task", "state"] {
            fs::create_dir(cluster.directory.path().join(name)).unwrap();
        }
        fs::write(cluster.directory.path().join("task/task.toml"), TASK_TEXT).unwrap();
        fs::write(cluster.directory.path().join("task/check.sh"), CHECK_SCRIPT).unwrap();
        cluster.set_check_behavior("echo 100");
        (0..nodes.len()).for_each(|index| cluster.start_node(index));
        for node in nodes.iter().filter(|node| node.worker) {
            let NodeConfig { name, api_address, raft_address, worker } = node.clone();
            cluster
                .administrator
                .add_node(&name, &AddNodeRequest { api_address, raft_address, worker, standby: false })
                .await
                .unwrap();
        }
        for index in 0..nodes.len() {
            cluster.wait_until_ready(index).await;
        }
        cluster.administrator.register_sites((0..site_count).map(get_site_id).collect()).await.unwrap();
        cluster
    }

    pub async fn activate_task_directory(&self) {
        let archive = TaskBundle::from_path(&self.directory.path().join("task")).unwrap().to_archive();
        self.administrator
            .activate_task(self.administrator.propose_task(archive, Some(&self.authority)).await.unwrap().bundle)
            .await
            .unwrap();
    }

    /// Like `set_check_behavior`, but the published versions keep their scores.
    pub async fn set_candidate_behavior(&self, script: &str) {
        for version in self.administrator.list_versions(PageQuery::default()).await.unwrap() {
            let model = GlobalModel::from_bytes(&self.administrator.download_model(&version.manifest).await.unwrap());
            let get_path = |name| self.directory.path().join(format!("state/{name}-{}", version.manifest.version));
            if !get_path("version").exists() {
                fs::write(get_path("score"), version.manifest.score.to_string()).unwrap();
                fs::write(get_path("version"), model.unwrap().get_policy().to_onnx()).unwrap();
            }
        }
        self.set_check_behavior(script);
    }

    /// Sets the result of the next checks. The file stands for a simulator that is installed on the nodes.
    pub fn set_check_behavior(&self, script: &str) {
        let temporary_path = self.directory.path().join("state/behavior.tmp");
        fs::write(&temporary_path, script).unwrap();
        fs::rename(temporary_path, self.directory.path().join("state/behavior.sh")).unwrap();
    }

    /// Gives the node its own runtime, so that stopping it ends all its tasks and connections.
    pub fn start_node(&mut self, index: usize) {
        let (config, (sender, receiver)) = (self.configs[index].clone(), oneshot::channel());
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
            let result = runtime.block_on(run_coordinator(config, true, async { drop(receiver.await) }));
            runtime.shutdown_timeout(Duration::from_millis(500));
            result.unwrap();
        });
        self.running_nodes[index] = Some((sender, thread));
    }

    pub fn stop_node(&mut self, index: usize) {
        if let Some((sender, thread)) = self.running_nodes[index].take() {
            drop(sender);
            assert!(thread.join().is_ok() || std::thread::panicking(), "node {index} failed");
            // A listener outlives the node in a child that another test has just forked, or in a runtime thread that
            // ends late.
            let (config, start) = (&self.configs[index], Instant::now());
            for address in [config.api_listen_address, config.raft_listen_address] {
                while TcpStream::connect_timeout(&address, TEST_TIMEOUT).is_ok() && !std::thread::panicking() {
                    assert!(start.elapsed() < TEST_TIMEOUT, "node {index} still listens on {address}");
                    std::thread::sleep(Duration::from_millis(20));
                }
            }
        }
    }

    pub fn get_address(&self, index: usize) -> &str {
        &self.configs[index].get_own_node().unwrap().api_address
    }

    pub async fn wait_until_ready(&self, index: usize) {
        let is_ready = async || {
            let result = self.call_node(&self.administrator, index, "GET", "/v1/ready", Bytes::new()).await;
            result.err().is_none_or(|error| error.message.starts_with("the disk is full")).then_some(())
        };
        wait_until("the node is ready", is_ready).await;
    }

    pub async fn find_leader(&self) -> usize {
        let name =
            wait_until("a leader is known", async || self.administrator.get_status().await.unwrap().leader).await;
        self.configs.iter().position(|config| config.name == name).unwrap()
    }

    /// Makes one request to one node, without retries. A connection failure becomes `unavailable`.
    pub async fn call_node(
        &self,
        caller: &Client,
        index: usize,
        method: &str,
        path: &str,
        body: Bytes,
    ) -> Result<Bytes, ApiError> {
        let http = create_http_client_builder(caller.get_credentials()).build().unwrap();
        let request = http.request(method.parse().unwrap(), format!("https://{}{path}", self.get_address(index)));
        let response = request.header("content-type", "application/json").body(body).send().await;
        let response = response
            .map_err(|error| ApiError::new(pessimist_protocol::wire::ErrorCode::Unavailable, format!("{error:?}")))?;
        let (status, body) = (response.status(), response.bytes().await.unwrap());
        if status.is_success() {
            return Ok(body);
        }
        let error: ApiError = serde_json::from_slice(&body).unwrap();
        assert_eq!(error.code.get_http_status(), status.as_u16());
        Err(error)
    }

    /// Like `call_node`, but repeats the request while the node is unavailable, as during an election under load.
    pub async fn call_available_node(
        &self,
        caller: &Client,
        index: usize,
        method: &str,
        path: &str,
        body: Bytes,
    ) -> Result<Bytes, ApiError> {
        wait_until("the node is available", async || {
            Some(self.call_node(caller, index, method, path, body.clone()).await)
                .filter(|result| !result.as_ref().is_err_and(|error| error.code.get_http_status() == 503))
        })
        .await
    }

    pub fn create_run_parameters(round_count: u32) -> RunParameters {
        // Sites here send no heartbeats, so a round is sealed as soon as it has its quorum.
        let timing = RoundTiming { straggler_cap_ms: 0, ..RoundTiming::default() };
        RunParameters {
            task: None,
            task_text: None,
            learner_settings: Some(LEARNER_SETTINGS.into()),
            round_count,
            timing,
        }
    }

    pub async fn start_run(&self, round_count: u32) -> Run {
        self.administrator.start_run(Self::create_run_parameters(round_count), None).await.unwrap()
    }

    async fn wait_for_round(&self, number: u64, condition: impl Fn(&Round) -> bool) -> Round {
        let page = PageQuery { from: Some(number), limit: Some(1) };
        let find_round = async || self.administrator.list_rounds(page).await.unwrap().pop().filter(&condition);
        wait_until(&format!("round {number} advances"), find_round).await
    }

    pub async fn wait_until_opened(&self, number: u64) -> Round {
        self.wait_for_round(number, |_| true).await
    }

    pub async fn wait_until_closed(&self, number: u64) -> Round {
        self.wait_for_round(number, |round| matches!(round.status, RoundStatus::Published | RoundStatus::Refused)).await
    }

    pub async fn wait_until_finished(&self, run: u64) -> Run {
        let find_run =
            async || Some(self.administrator.get_run(run).await.unwrap()).filter(|run| run.finished_at_ms.is_some());
        wait_until("the run finishes", find_run).await
    }

    pub async fn wait_until_rejected(&self, site_index: usize, round: u64) -> RejectionReason {
        let get_reason = async || self.administrator.get_upload(&get_site_id(site_index), round).await.unwrap().reason;
        wait_until("the upload is rejected", get_reason).await
    }

    /// Returns valid tensors for `round`, which differ by site and round.
    pub async fn create_tensors(&self, site_index: usize, round: &Round) -> TensorMap<'static> {
        let description = self.administrator.get_run_description(round.run).await.unwrap();
        let mut tensors = TensorMap::default();
        for (name, shape) in description.upload_layout {
            let seed = site_index + 7 * round.round as usize;
            let values =
                (0..shape.iter().product()).map(|index: usize| 0.01 + 0.001 * ((index * 31 + seed) % 97) as f32);
            tensors.insert_tensor(name, &shape, values.collect::<Vec<f32>>());
        }
        tensors.metadata = UploadFile::encode_header(&UploadHeader {
            site: get_site_id(site_index),
            round: round.round,
            base_version: round.base_version,
            base_hash: round.base_hash,
            task_hash: description.spec.task_hash,
        });
        tensors
    }

    pub async fn send_upload(&self, site_index: usize, round: &Round) -> Upload {
        let bytes = self.create_tensors(site_index, round).await.to_bytes().into();
        self.sites[site_index].send_upload(&get_site_id(site_index), round.round, bytes, false).await.unwrap()
    }

    /// Sends the uploads of a quorum, and waits for the round's outcome.
    pub async fn complete_round(&self, number: u64) -> Round {
        let round = self.wait_until_opened(number).await;
        for site_index in round.reported_count..round.quorum_size {
            self.send_upload(site_index as usize, &round).await;
        }
        self.wait_until_closed(number).await
    }

    /// Returns the file or the segment that holds the upload's exact bytes.
    pub fn find_upload_path(&self, node_index: usize, upload: &Upload) -> Option<PathBuf> {
        let receipt = &upload.receipt;
        let directory = self.configs[node_index].data_directory.join(format!("blobs/uploads/{}", receipt.round));
        let mut paths = fs::read_dir(directory).ok()?.flatten().map(|entry| entry.path());
        paths.find(|path| match path.extension() {
            Some(_) => fs::read(path).is_ok_and(|segment| contains_upload(&segment, receipt.hash) == Some(true)),
            None => has_content(path.clone(), receipt.hash),
        })
    }

    pub fn get_upload_path(&self, node_index: usize, upload: &Upload) -> PathBuf {
        self.find_upload_path(node_index, upload).expect("the node holds the upload")
    }

    pub fn get_model_path(&self, node_index: usize, hash: Hash) -> PathBuf {
        self.configs[node_index].data_directory.join(format!("blobs/versions/{hash}"))
    }

    /// Returns the nodes whose disks hold the upload's exact bytes.
    pub fn list_holders(&self, upload: &Upload) -> Vec<usize> {
        (0..self.configs.len()).filter(|index| self.find_upload_path(*index, upload).is_some()).collect()
    }
}

/// Returns `None` for a damaged segment.
fn contains_upload(segment: &[u8], hash: Hash) -> Option<bool> {
    let (count, rest) = segment.split_first_chunk()?;
    let (entries, mut contents) = rest.split_at_checked((u64::from_le_bytes(*count) as usize).checked_mul(40)?)?;
    let mut is_found = false;
    for entry in entries.chunks(40) {
        let bytes = contents.split_off(..u64::from_le_bytes(*entry.last_chunk()?) as usize)?;
        is_found |= entry.starts_with(&hash.0) && Hash::digest_bytes(bytes) == hash;
    }
    Some(is_found)
}

pub fn has_content(path: PathBuf, hash: Hash) -> bool {
    fs::read(path).is_ok_and(|bytes| Hash::digest_bytes(&bytes) == hash)
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.configs.len()).for_each(|index| self.stop_node(index));
    }
}
