//! Creates the certificates and configuration files of a local cluster under OUT/state.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::net::{TcpListener, UdpSocket};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pessimist_agent::{ANY_TASK, SiteLog};
use pessimist_coordinator::{CoordinatorConfig, NodeConfig, SandboxConfig, StorageConfig};
use pessimist_files::{FileLock, LOCAL_CONFIG_HEADER, PUBLIC_MODE, write_atomically};
use pessimist_protocol::pki::{Authority, Credentials, DEFAULT_CERTIFICATE_LIFETIME, Identity, Role, Root};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_site_store::{PolicyStore, SiteConfig, list_task_columns, record_cost_columns};
use pessimist_types::SiteId;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::process_group::{ProcessKind, ProcessSpec};
use super::shards::SHARD_NAME_PREFIX;
use super::task_directory::TaskDirectory;

/// The nodes' ports. They are below the kernel's ephemeral range, so that no outgoing connection takes the port of a
/// restarting replica.
const PORT_RANGE: Range<u16> = 10_000..32_000;
/// The largest fleet with one process for each site, which can then be killed or paused alone. More processes would all
/// hold an import's memory at once.
const MAX_SEPARATE_SITE_COUNT: usize = 128;
/// The concurrent site jobs for each core: one computes while the other waits for the disk.
const JOBS_PER_CORE: usize = 2;
const MEMBERSHIP_FORMAT_VERSION: u32 = 1;
// The configs name these by relative paths, so that a command in a copy of OUT does not act on the original.
const DATA_DIRECTORY: &str = "data";
const CREDENTIALS_DIRECTORY: &str = "credentials";

/// The replicas' addresses, which later runs reuse unless another program has taken one.
#[derive(Serialize, Deserialize)]
struct Membership {
    format_version: u32,
    /// The inode and path of the state directory, which differ in a copy.
    #[serde(default)]
    directory_id: String,
    nodes: Vec<NodeConfig>,
}

pub struct Layout {
    pub authority: Authority,
    pub administrator_credentials: Credentials,
    pub replicas: Vec<ProcessSpec>,
    pub shards: Vec<ProcessSpec>,
    pub sites: Vec<ProcessSpec>,
    pub site_config_paths: Vec<PathBuf>,
    pub policy_stores: BTreeMap<SiteId, PolicyStore>,
    pub log_directory: PathBuf,
    _ports: PortReservations,
}

/// A node's TCP port is unbound until the node starts, and while it restarts. A UDP socket with the same number keeps
/// another `local` from choosing it meanwhile.
#[derive(Default)]
struct PortReservations(Vec<UdpSocket>);

impl PortReservations {
    /// Returns false if `address` is reserved or in use.
    fn reserve_address(&mut self, address: &str) -> bool {
        let socket = UdpSocket::bind(address).ok().filter(|_| TcpListener::bind(address).is_ok());
        socket.map(|socket| self.0.push(socket)).is_some()
    }
}

impl Layout {
    /// Keeps the keys and data of earlier runs, and rewrites the certificates and configurations.
    pub fn prepare_directory(
        task_directory: &TaskDirectory,
        output_directory: &Path,
        replica_count: usize,
        shard_count: usize,
        site_process_count: Option<NonZeroUsize>,
    ) -> Result<Self> {
        let output_directory = std::path::absolute(output_directory)?;
        let (state_directory, log_directory) = (output_directory.join("state"), output_directory.join("logs"));
        for directory in [&state_directory, &log_directory.join("sites")] {
            fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        }
        let mut ports = PortReservations::default();
        let (authority, nodes) = load_or_create_cluster(&state_directory, replica_count, &mut ports)?;
        let writer = LayoutWriter { task_directory, state_directory, log_directory, authority, nodes };

        let administrator_directory = writer.state_directory.join("operator");
        let administrator_credentials = writer.issue_credentials(&administrator_directory, Role::Operator, "local")?;
        let replicas = writer.nodes.iter().map(|node| writer.write_node(node)).collect::<Result<_>>()?;
        let shards = create_shard_nodes(shard_count, &mut ports)?;
        let shards = shards.iter().map(|node| writer.write_node(node)).collect::<Result<_>>()?;
        let sites = task_directory.site_logs.par_iter().map(|(site, log)| writer.write_site(site, log));
        let policy_stores: BTreeMap<_, _> = sites.collect::<Result<_>>()?;
        let site_count = policy_stores.len();
        let default_count =
            if site_count <= MAX_SEPARATE_SITE_COUNT { site_count } else { rayon::current_num_threads() };
        let process_count = site_process_count.map_or(default_count, usize::from).min(site_count);
        let create_process = |index| {
            let ids = policy_stores.keys().skip(index).step_by(process_count).cloned().collect();
            writer.create_site_process(ids, index, process_count)
        };
        let sites = (0..process_count).map(create_process).collect();
        Ok(Self {
            site_config_paths: policy_stores.keys().map(|site| writer.get_site_config_path(site)).collect(),
            authority: writer.authority,
            administrator_credentials,
            replicas,
            shards,
            sites,
            policy_stores,
            log_directory: writer.log_directory,
            _ports: ports,
        })
    }
}

/// Excludes a second `local` from `output_directory` until the returned lock is dropped.
pub fn lock_output_directory(output_directory: &Path) -> Result<FileLock> {
    let state_directory = output_directory.join("state");
    fs::create_dir_all(&state_directory).with_context(|| format!("cannot create {}", state_directory.display()))?;
    FileLock::try_acquire(File::create(state_directory.join("lock"))?)
        .with_context(|| format!("another run is using {}", output_directory.display()))
}

pub fn get_agent_log_path(log_directory: &Path, site: &SiteId) -> PathBuf {
    log_directory.join("sites").join(format!("{site}.log"))
}

struct LayoutWriter<'a> {
    task_directory: &'a TaskDirectory,
    state_directory: PathBuf,
    log_directory: PathBuf,
    authority: Authority,
    nodes: Vec<NodeConfig>,
}

impl LayoutWriter<'_> {
    fn issue_credentials(&self, directory: &Path, role: Role, name: &str) -> Result<Credentials> {
        let addresses: Vec<String> = self.nodes.iter().map(|node| node.api_address.clone()).collect();
        let identity = Identity::new(role, name);
        Ok(self.authority.issue_credentials(directory, &identity, &addresses, DEFAULT_CERTIFICATE_LIFETIME)?)
    }

    fn write_node(&self, node: &NodeConfig) -> Result<ProcessSpec> {
        let directory = self.state_directory.join(&node.name);
        let config = CoordinatorConfig {
            initial_archive: None,
            name: node.name.clone(),
            data_directory: directory.join(DATA_DIRECTORY),
            credentials_directory: directory.join(CREDENTIALS_DIRECTORY),
            initial_task: None,
            api_listen_address: node.api_address.parse()?,
            raft_listen_address: node.raft_address.parse()?,
            probe_listen_address: None,
            scoring_thread_count: None,
            certificate_lifetime_seconds: None,
            exclusion_delay_seconds: None,
            is_sole_replica: false,
            zone: None,
            shard: node.worker,
            replacement_delay_seconds: None,
            has_unique_names: false,
            allows_research_settings: false,
            storage: StorageConfig::default(),
            // The command is the user's own, so only the keys under OUT/state are closed to it.
            sandbox: SandboxConfig { allowed_paths: vec!["/".into()], denied_paths: vec!["..".into()] },
            nodes: self.nodes.iter().chain(node.worker.then_some(node)).cloned().collect(),
        };
        if node.worker && directory.exists() {
            fs::remove_dir_all(&directory)?;
        }
        self.issue_credentials(&config.credentials_directory, Role::Node, &node.name)?;
        self.authority.save_files(&config.credentials_directory)?;
        let config_path = directory.join("coordinator.toml");
        let (data_directory, credentials_directory) = (DATA_DIRECTORY.into(), CREDENTIALS_DIRECTORY.into());
        write_config(&config_path, &CoordinatorConfig { data_directory, credentials_directory, ..config })?;
        let log_path = self.log_directory.join(format!("{}.log", node.name));
        if node.worker {
            let arguments = vec!["coordinator".into(), "--config".into(), config_path.into()];
            return Ok(ProcessSpec { kind: ProcessKind::Shard { node: node.clone() }, arguments, log_path });
        }
        let kind = ProcessKind::Replica {
            address: node.api_address.clone(),
            data_directory: config.data_directory,
            runtime_record_path: node.get_runtime_record_path(),
        };
        // The number of replicas is fixed, so no disk can predate another replica. The lock on the output directory
        // excludes a second process under a replica's name.
        let arguments =
            ["coordinator", "--bootstrap", "--sole-replica", "--unique-names", "--allow-research-settings", "--config"];
        let arguments = arguments.map(OsString::from).into_iter().chain([config_path.into()]).collect();
        Ok(ProcessSpec { kind, arguments, log_path })
    }

    fn get_site_config_path(&self, site: &SiteId) -> PathBuf {
        self.state_directory.join("sites").join(site.as_str()).join("site.toml")
    }

    fn create_site_process(&self, ids: Vec<SiteId>, index: usize, process_count: usize) -> ProcessSpec {
        let mut arguments = vec!["site".into(), "--config".into()];
        arguments.extend(ids.iter().map(|site| self.get_site_config_path(site).into()));
        let log_path = if let [site] = &ids[..] {
            get_agent_log_path(&self.log_directory, site)
        } else {
            let job_count = (JOBS_PER_CORE * rayon::current_num_threads()).div_ceil(process_count).to_string();
            let site_log_directory = self.log_directory.join("sites").into();
            arguments.extend(["--jobs".into(), job_count.into(), "--log-directory".into(), site_log_directory]);
            self.log_directory.join(format!("host-{}.log", index + 1))
        };
        ProcessSpec { kind: ProcessKind::Sites { ids }, arguments, log_path }
    }

    fn write_site(&self, site: &SiteId, site_log: &SiteLog) -> Result<(SiteId, PolicyStore)> {
        let directory = self.state_directory.join("sites").join(site.as_str());
        // One person owns the task and the logs here, so only an explicit `shared_columns` restricts a new task.
        // The agent reports a config that does not fit the task, and the other sites train without it.
        let task_columns = list_task_columns(&site_log.config, &self.task_directory.task).ok();
        let fits_task = task_columns.is_some();
        let config = SiteConfig {
            shared_columns: site_log.config.shared_columns.clone().or(task_columns),
            // The release in effect may belong to the task of any earlier night.
            approved_tasks: vec![ANY_TASK.into()],
            credentials_directory: directory.join(CREDENTIALS_DIRECTORY),
            data_directory: directory.join(DATA_DIRECTORY),
            logs: site_log.list_paths(),
            proxy: None,
            replica_addresses: None,
            ..site_log.config.clone()
        };
        self.issue_credentials(&config.credentials_directory, Role::Site, site.as_str())?;
        self.prepare_data_directory(site, &config, fits_task)
            .with_context(|| format!("cannot prepare {}", config.data_directory.display()))?;
        let config_path = self.get_site_config_path(site);
        let (policy_store, data_directory, credentials_directory) =
            (PolicyStore::new(&config), DATA_DIRECTORY.into(), CREDENTIALS_DIRECTORY.into());
        write_config(&config_path, &SiteConfig { data_directory, credentials_directory, ..config })?;
        Ok((site.clone(), policy_store))
    }

    /// Makes the agent's released directory a link to OUT/sites/<site>, where a trial and the supervisor keep their state.
    fn prepare_data_directory(&self, site: &SiteId, config: &SiteConfig, fits_task: bool) -> Result<()> {
        let (sites_directory, link) = (self.state_directory.with_file_name("sites"), config.get_released_directory());
        fs::create_dir_all(sites_directory.join(site.as_str()))?;
        if !link.is_symlink() {
            // An OUT of version 0.1, or a copy that followed the link, has a directory here.
            fs::create_dir_all(&link)?;
            for entry in fs::read_dir(&link)? {
                let name = entry?.file_name();
                let target = sites_directory.join(site.as_str()).join(&name);
                if !target.exists() {
                    fs::rename(link.join(name), target)?;
                }
            }
            // The remaining files may hold a later state of a trial or of the supervisor than their namesakes.
            fs::remove_dir(&link)
                .or_else(|_| fs::rename(&link, link.with_extension(format!("replaced-{}", get_now_ms()))))?;
            std::os::unix::fs::symlink(Path::new("../../../../sites").join(site.as_str()), link)?;
        }
        PolicyStore::new(config).initialize_site()?;
        if fits_task { record_cost_columns(config, &self.task_directory.task) } else { Ok(()) }
    }
}

fn write_config(path: &Path, config: &impl Serialize) -> Result<()> {
    Ok(fs::write(path, format!("{LOCAL_CONFIG_HEADER}\n{}", toml::to_string(config)?))?)
}

/// The membership file is written last, so its presence means that the authority is complete.
///
/// A copy of the directory gets its own authority and ports, so that it trusts no replica at the original's addresses.
fn load_or_create_cluster(
    state_directory: &Path,
    replica_count: usize,
    ports: &mut PortReservations,
) -> Result<(Authority, Vec<NodeConfig>)> {
    let (path, authority_directory) = (state_directory.join("membership.toml"), state_directory.join("authority"));
    let root_directory = state_directory.join("root");
    let save_keys = |(root, authority): (Root, Authority)| {
        root.save_files(&root_directory).and_then(|()| authority.save_files(&authority_directory))
    };
    let directory_id =
        format!("{} {}", fs::metadata(state_directory)?.ino(), state_directory.canonicalize()?.display());
    if path.exists() {
        let Membership { format_version, directory_id: stored_id, nodes } =
            toml::from_str(&fs::read_to_string(&path)?).with_context(|| format!("invalid {}", path.display()))?;
        ensure!(format_version == MEMBERSHIP_FORMAT_VERSION, "{} has unknown format {format_version}", path.display());
        ensure!(
            nodes.len() == replica_count,
            "the cluster in {} has {1} replicas; pass --replicas {1} or another --output",
            state_directory.display(),
            nodes.len()
        );
        if stored_id != directory_id {
            // A successor keeps the cluster ID, to which the sites' histories belong.
            save_keys(Authority::load_directory(&authority_directory)?.generate_successor(&root_directory)?)?;
        } else if nodes
            .iter()
            .all(|node| ports.reserve_address(&node.api_address) && ports.reserve_address(&node.raft_address))
        {
            return Ok((Authority::load_directory(&authority_directory)?, nodes));
        }
    } else {
        save_keys(Root::generate_cluster()?)?;
    }
    let membership = Membership {
        format_version: MEMBERSHIP_FORMAT_VERSION,
        directory_id,
        nodes: create_nodes(replica_count, ports)?,
    };
    write_atomically(&path, toml::to_string(&membership)?.as_bytes(), PUBLIC_MODE)?;
    Ok((Authority::load_directory(&authority_directory)?, membership.nodes))
}

/// Returns `None` unless `directory` is the `state` of an output directory.
pub fn read_local_replicas(directory: &Path) -> Result<Option<Vec<NodeConfig>>> {
    let text = pessimist_files::read_if_present(&directory.join("membership.toml"))?;
    Ok(text.map(|bytes| toml::from_slice::<Membership>(&bytes)).transpose()?.map(|membership| membership.nodes))
}

/// A shard keeps nothing between runs, so it gets new ports and an empty directory.
fn create_shard_nodes(shard_count: usize, ports: &mut PortReservations) -> Result<Vec<NodeConfig>> {
    let convert_node =
        |(number, node)| NodeConfig { name: format!("{SHARD_NAME_PREFIX}{number}"), worker: true, ..node };
    Ok((1..).zip(create_nodes(shard_count, ports)?).map(convert_node).collect())
}

fn create_nodes(node_count: usize, ports: &mut PortReservations) -> Result<Vec<NodeConfig>> {
    let mut addresses = PORT_RANGE.map(|_| format!("127.0.0.1:{}", rand::random_range(PORT_RANGE)));
    let mut reserve_address = || {
        let address = addresses.find(|address| ports.reserve_address(address));
        address.with_context(|| format!("too few free loopback ports in {PORT_RANGE:?}"))
    };
    let create_node = |number| {
        let (api_address, raft_address) = (reserve_address()?, reserve_address()?);
        Ok(NodeConfig { name: format!("replica-{number}"), api_address, raft_address, worker: false })
    };
    (1..=node_count).map(create_node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_cluster_cannot_reserve_a_port_that_the_first_has_not_bound_yet() {
        let mut ports = PortReservations::default();
        let address = &create_nodes(1, &mut ports).unwrap()[0].api_address;
        assert!(!PortReservations::default().reserve_address(address));
        TcpListener::bind(address).unwrap();
    }
}
