//! Writes a cluster directory: `root/`, `authority/`, `operator/`, `monitor/`, and `nodes/NAME/` to copy to each machine.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use pessimist_archive::Location;
use pessimist_coordinator::NodeConfig;
use pessimist_files::{copy_directory, inherit_owner, sync_directory};
use pessimist_protocol::pki::{Authority, Credentials, Identity, Role, Root};
use pessimist_reference_check::TaskBundle;
use serde_json::json;

use super::keys::{IssuedRole, list_issued_identities, list_known_revocations, save_issued_identities};
use super::members::{Members, fetch_last_decision, fetch_revoked_identities, find_members, list_api_addresses};
use super::pending_recovery::{complete_abandonment, describe_earlier_cluster, find_earlier_cluster};
use super::values::{NodeAddress, parse_duration};
use super::{ProxyOption, run_to_completion};
use crate::output::Output;

/// The lifetime of a monitor's certificate. Prometheus cannot renew it, and it can only read metrics.
const MONITOR_LIFETIME: Duration = Duration::from_hours(20 * 365 * 24);
/// The ledger imports this file of the nodes' directories once.
const INITIAL_TASK_FILE: &str = "initial-task.tar";
/// Holds a rotation's files, laid out like the cluster directory, until all of them are durable.
const STAGING_DIRECTORY: &str = "rotation.partial";
/// Its name from then until all of them are installed.
const ROTATION_DIRECTORY: &str = "rotation";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The cluster directory, which holds the certificate authority's key
    #[arg(long, global = true, default_value = "cluster")]
    directory: PathBuf,
    /// How long each certificate is valid; holders renew it after a third of this
    #[arg(long, global = true, value_name = "DURATION", default_value = "365d", value_parser = parse_duration)]
    certificate_lifetime: Duration,
    #[command(flatten)]
    proxy: ProxyOption,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the authority, the operator's credentials and a directory for each replica
    Create {
        /// Three or five replicas. Sites connect to PORT, and the replicas to each other also on PORT+1
        #[arg(value_name = "NAME=HOST:PORT[@ZONE]", required = true)]
        replicas: Vec<NodeAddress>,
        /// The directory with task.toml and the reference files, which become the cluster's first task
        #[arg(long, value_name = "DIRECTORY")]
        task: Option<PathBuf>,
        /// The archive: s3://BUCKET/PREFIX?endpoint=URL&region=REGION, or file:///DIRECTORY that every node has mounted
        #[arg(long, value_name = "URL")]
        archive: Option<Location>,
    },
    /// Create the directory of one more node, to start before `pessimist nodes add`
    CreateNode {
        #[arg(value_name = "NAME=HOST:PORT[@ZONE]")]
        node: NodeAddress,
        /// Needed only while the ledger has no task
        #[arg(long, value_name = "DIRECTORY")]
        task: Option<PathBuf>,
        /// A worker stores and scores uploads, never votes, and does not get the authority's key
        #[arg(long)]
        worker: bool,
        /// A shard is a worker that takes its share of the sites and their uploads off the replicas
        #[arg(long)]
        shard: bool,
    },
    /// Issue credentials to another operator, a viewer or a monitor, or to a holder whose certificate has expired
    Issue {
        name: String,
        /// The credentials directory to write; an existing key in it is kept only for the same role and name
        #[arg(long, value_name = "DIRECTORY")]
        credentials: PathBuf,
        #[arg(long, default_value = "operator")]
        role: IssuedRole,
        /// The same as --role node
        #[arg(long, conflicts_with = "role")]
        node: bool,
        /// The same as --role monitor
        #[arg(long, conflicts_with_all = ["role", "node"])]
        monitor: bool,
    },
    /// Replace the authority and every key in the cluster directory; the sites follow by themselves
    RotateAuthority,
}

pub(super) struct ClusterDirectory {
    pub path: PathBuf,
    pub authority: Authority,
    pub certificate_lifetime: Duration,
}

/// The files of a rotation or a recovery, laid out like the cluster directory. They are removed unless installed.
pub(super) struct Staging(PathBuf);

impl Staging {
    pub fn get_path(&self) -> &Path {
        &self.0
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        // The next rotation removes what this leaves.
        fs::remove_dir_all(&self.0).ok();
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { command, directory: path, certificate_lifetime, proxy, output } = arguments;
    let proxy = proxy.get_url();
    let print_directories = |directories: Vec<PathBuf>| {
        output.print_result(&json!({"directories": directories}), || {
            directories.iter().map(|directory| format!("Wrote {}\n", directory.display())).collect()
        })
    };
    if let Command::Create { replicas, task, archive } = command {
        let (root, authority) = Root::generate_cluster()?;
        let cluster = ClusterDirectory { path, authority, certificate_lifetime };
        let task_archive = read_task_archive(task)?;
        return print_directories(cluster.create_cluster(
            &root,
            &replicas,
            task_archive.as_deref(),
            archive.as_ref(),
        )?);
    }
    let _lock = lock_cluster_directory(&path)?;
    let earlier_cluster = run_to_completion(async { Ok(find_earlier_cluster(&path, proxy).await) })?;
    ensure!(earlier_cluster.is_none(), describe_earlier_cluster(&path));
    let authority =
        Authority::load_directory(&path.join("authority")).context("no cluster directory; set --directory")?;
    let cluster = ClusterDirectory { path, authority, certificate_lifetime };
    print_directories(match command {
        Command::Create { .. } => unreachable!("it has returned above"),
        Command::CreateNode { node, task, worker, shard } => {
            let task_archive = read_task_archive(task)?;
            let mut nodes = find_members(&cluster.path, &cluster.authority, proxy)?.nodes;
            // With --bootstrap, a node that lists no other replica would create a second cluster.
            ensure!(
                nodes.iter().any(|other| !other.worker),
                "no node answers, and {} has no directory of a current replica; start the cluster first",
                cluster.path.join("nodes").display()
            );
            nodes.retain(|other| other.name != node.name);
            nodes.push(node.to_config(worker || shard));
            check_distinct(&nodes)?;
            let directory = cluster.create_node(&node, &nodes, task_archive.as_deref(), None)?;
            if shard {
                let path = directory.join("coordinator.toml");
                fs::write(&path, format!("shard = true\n{}", fs::read_to_string(&path)?))?;
            }
            vec![directory]
        }
        Command::RotateAuthority => cluster.rotate_authority(proxy)?,
        Command::Issue { name, credentials, role, node, monitor } => {
            let role = if node {
                Role::Node
            } else if monitor {
                Role::Monitor
            } else {
                role.into()
            };
            let members = find_members(&cluster.path, &cluster.authority, proxy)?;
            let identity = Identity::new(role, name);
            // The new credentials can replace others in the cluster directory.
            let mut identities = list_issued_identities(&cluster.path);
            cluster.issue_member_credentials(&credentials, &identity, &members)?;
            identities.insert(identity.to_string());
            save_issued_identities(&cluster.path, identities);
            vec![credentials]
        }
    })
}

pub(super) fn advise_on_root(path: &Path) {
    eprintln!(
        "Keep a copy of {} in a safe place, and on no node. No backup can be read without it.",
        path.join("root").display()
    );
}

pub(super) fn read_task_archive(path: Option<PathBuf>) -> anyhow::Result<Option<Vec<u8>>> {
    path.map(|path| Ok(TaskBundle::from_path(&path)?.to_archive().into())).transpose()
}

/// Waits for other `cluster` commands, and completes a rotation or an abandonment that was interrupted.
pub(super) fn lock_cluster_directory(path: &Path) -> anyhow::Result<fs::File> {
    let lock = fs::File::open(path).context("no cluster directory; set --directory")?;
    lock.lock().with_context(|| format!("cannot lock {}", path.display()))?;
    if path.join(ROTATION_DIRECTORY).join("authority").exists() {
        eprintln!("Completing an interrupted rotation or recovery. Copy each node's files to its machine afterwards.");
        install_rotation(path)?;
    }
    complete_abandonment(path)?;
    Ok(lock)
}

/// Returns the holders' directories, relative to the cluster directory `path`.
pub(super) fn list_credentials_directories(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut directories = vec![PathBuf::from("operator"), PathBuf::from("monitor")];
    for entry in fs::read_dir(path.join("nodes")).into_iter().flatten() {
        directories.push(Path::new("nodes").join(entry?.file_name()).join("credentials"));
    }
    directories.retain(|directory| path.join(directory).exists());
    directories.sort();
    Ok(directories)
}

/// Copies the files of `ROTATION_DIRECTORY` over those of the cluster directory `path`. It can be repeated.
fn install_rotation(path: &Path) -> anyhow::Result<()> {
    // A copy would need two more fsyncs for each model of a recovery.
    for node in fs::read_dir(path.join(ROTATION_DIRECTORY).join("nodes")).into_iter().flatten() {
        let data_path = Path::new("nodes").join(node?.file_name()).join("data");
        move_tree(&path.join(ROTATION_DIRECTORY).join(&data_path), &path.join(&data_path))?;
    }
    copy_directory(&path.join(ROTATION_DIRECTORY), path, &[])
        .map(drop)
        .context("the new keys are only partly installed; remove the cause and repeat the command")?;
    for directory in list_credentials_directories(path)?.into_iter().chain(["root".into(), "authority".into()]) {
        inherit_owner(&path.join(directory))?;
    }
    fs::rename(path.join(ROTATION_DIRECTORY), path.join(STAGING_DIRECTORY))?;
    sync_directory(path)?;
    fs::remove_dir_all(path.join(STAGING_DIRECTORY))?;
    Ok(())
}

/// Moves what exists of `source` over `target`, and keeps the other files there.
fn move_tree(source: &Path, target: &Path) -> std::io::Result<()> {
    if source.is_dir() {
        fs::create_dir_all(target)?;
        for entry in fs::read_dir(source)? {
            let entry = entry?;
            move_tree(&entry.path(), &target.join(entry.file_name()))?;
        }
        sync_directory(target)?;
        sync_directory(target.parent().expect("target is in the cluster directory"))
    } else if source.exists() {
        fs::rename(source, target)
    } else {
        Ok(())
    }
}

fn sync_tree(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    fs::File::open(path)?.sync_all()
}

impl ClusterDirectory {
    fn create_cluster(
        &self,
        root: &Root,
        replicas: &[NodeAddress],
        task_archive: Option<&[u8]>,
        archive: Option<&Location>,
    ) -> anyhow::Result<Vec<PathBuf>> {
        let nodes: Vec<_> = replicas.iter().map(|replica| replica.to_config(false)).collect();
        check_distinct(&nodes)?;
        ensure!(
            !fs::read_dir(&self.path).is_ok_and(|mut entries| entries.next().is_some()),
            "{} is not empty; choose another --directory",
            self.path.display()
        );
        let mut directories = vec![self.path.join("authority"), self.path.join("operator"), self.path.join("monitor")];
        self.authority.save_files(&directories[0])?;
        let addresses = list_api_addresses(&nodes);
        for (directory, role) in directories[1..].iter().zip([Role::Operator, Role::Monitor]) {
            self.issue_credentials(directory, &Identity::new(role, role.as_str()), &addresses)?;
        }
        for replica in replicas {
            directories.push(self.create_node(replica, &nodes, task_archive, archive)?);
        }
        directories.insert(0, self.path.join("root"));
        root.save_files(&directories[0])?;
        advise_on_root(&self.path);
        if replicas.len() == 1 && archive.is_none() {
            eprintln!(
                "Without --archive, one replica tolerates no fault, and needs `coordinator --sole-replica` after each reboot."
            );
        }
        Ok(directories)
    }

    fn create_node(
        &self,
        node: &NodeAddress,
        nodes: &[NodeConfig],
        task_archive: Option<&[u8]>,
        archive: Option<&Location>,
    ) -> anyhow::Result<PathBuf> {
        let directory = self.path.join("nodes").join(&node.name);
        if directory.exists() {
            // A recovery leaves the directories of the nodes that are not among its replicas.
            let epoch =
                Credentials::load_directory(&directory.join("credentials")).map(|old| old.get_generation().epoch);
            let is_obsolete = epoch.is_ok_and(|epoch| epoch < self.authority.get_generation().epoch)
                && !list_known_revocations(&self.path)?.contains(&Identity::new(Role::Node, &node.name).to_string());
            ensure!(is_obsolete, "{} exists; choose another name", directory.display());
            return self.write_node(&directory, node, nodes, task_archive, archive).map(|()| directory);
        }
        // An incomplete directory would block the name.
        self.write_node(&directory, node, nodes, task_archive, archive)
            .inspect_err(|_| _ = fs::remove_dir_all(&directory))?;
        Ok(directory)
    }

    pub(super) fn write_node(
        &self,
        directory: &Path,
        node: &NodeAddress,
        nodes: &[NodeConfig],
        task_archive: Option<&[u8]>,
        archive: Option<&Location>,
    ) -> anyhow::Result<()> {
        let (credentials_directory, identity) = (directory.join("credentials"), Identity::new(Role::Node, &node.name));
        self.issue_credentials(&credentials_directory, &identity, &list_api_addresses(nodes))?;
        if nodes.iter().any(|config| config.name == node.name && !config.worker) {
            self.authority.save_files(&credentials_directory)?;
        }
        let mut config = json!({
            "name": node.name,
            "data_directory": "data",
            "credentials_directory": "credentials",
            "api_listen_address": SocketAddr::new(node.choose_listen_ip(), node.port),
            "raft_listen_address": SocketAddr::new(node.choose_listen_ip(), node.port + 1),
            "certificate_lifetime_seconds": self.certificate_lifetime.as_secs(),
            "nodes": nodes,
        });
        if let Some(zone) = &node.zone {
            config["zone"] = zone.as_str().into();
        }
        if let Some(location) = archive {
            config["initial_archive"] = json!(location);
        }
        if let Some(archive) = task_archive {
            fs::write(directory.join(INITIAL_TASK_FILE), archive)?;
            config["initial_task"] = INITIAL_TASK_FILE.into();
        }
        Ok(fs::write(directory.join("coordinator.toml"), toml::to_string(&config)?)?)
    }

    /// The new keys travel as files. A replica must not take them over a connection that the stolen key could make.
    fn rotate_authority(self, proxy: Option<&str>) -> anyhow::Result<Vec<PathBuf>> {
        let mut holders = BTreeMap::new();
        for directory in list_credentials_directories(&self.path)? {
            let path = self.path.join(&directory);
            let identity =
                Credentials::read_identity(&path).with_context(|| format!("cannot rotate {}", path.display()))?;
            holders.insert(directory, identity);
        }
        let members = find_members(&self.path, &self.authority, proxy)?;
        // A member's directory may have been moved to its machine, or created by another administrator.
        for node in &members.nodes {
            let directory = Path::new("nodes").join(&node.name).join("credentials");
            holders.entry(directory).or_insert_with(|| Identity::new(Role::Node, &node.name));
        }
        let decision = fetch_last_decision(&self.authority, &members.addresses, proxy)?;
        let revoked_identities = match decision {
            Some(_) => BTreeSet::from_iter(fetch_revoked_identities(&self.authority, &members.addresses, proxy)?),
            None => {
                eprintln!("The cluster did not list its revocations. Copy no credentials to a node that is revoked.");
                list_known_revocations(&self.path)?
            }
        };
        // The machine of a revoked node may be the thief's.
        holders
            .retain(|_, identity| identity.role != Role::Node || !revoked_identities.contains(&identity.to_string()));
        let successor = self.authority.generate_successor_after(&self.path.join("root"), decision);
        let (root, authority) = successor.context("a rotation needs the directory `root` in the cluster directory")?;
        let is_root_new = !self.authority.has_root();
        let cluster = Self { authority, ..self };
        let staging = cluster.begin_staging(&root)?;
        cluster.stage_credentials(staging.get_path(), &holders, &members)?;
        cluster.install_staging(staging)?;
        eprintln!("Copy each node's credentials over those on its machine, and then restart all nodes.");
        if is_root_new {
            advise_on_root(&cluster.path);
        }
        let known_addresses = list_api_addresses(&members.nodes);
        for address in members.addresses.iter().filter(|address| !known_addresses.contains(address)) {
            eprintln!(
                "No node answered, so the node at {address} may lack new credentials. If so, restart the others, \
                 and then run `pessimist cluster issue NAME --node` for it."
            );
        }
        Ok(holders.keys().map(|directory| cluster.path.join(directory)).collect())
    }

    /// Stages `root` and this authority.
    pub(super) fn begin_staging(&self, root: &Root) -> anyhow::Result<Staging> {
        let staging = Staging(self.path.join(STAGING_DIRECTORY));
        if staging.get_path().exists() {
            fs::remove_dir_all(staging.get_path())?;
        }
        root.save_files(&staging.get_path().join("root"))?;
        self.authority.save_files(&staging.get_path().join("authority"))?;
        Ok(staging)
    }

    pub(super) fn install_staging(&self, staging: Staging) -> anyhow::Result<()> {
        sync_tree(staging.get_path())?;
        fs::rename(staging.get_path(), self.path.join(ROTATION_DIRECTORY))?;
        sync_directory(&self.path)?;
        install_rotation(&self.path)
    }

    fn stage_credentials(
        &self,
        staging_path: &Path,
        holders: &BTreeMap<PathBuf, Identity>,
        members: &Members,
    ) -> anyhow::Result<()> {
        for (directory, identity) in holders {
            let (current_path, staged_path) = (self.path.join(directory), staging_path.join(directory));
            self.issue_member_credentials(&staged_path, identity, members)?;
            if current_path.join("ca-key.pem").exists() {
                self.authority.save_files(&staged_path)?;
            }
        }
        Ok(())
    }

    /// Adds the authority's key if `identity` is that of a replica among `members`.
    fn issue_member_credentials(&self, directory: &Path, identity: &Identity, members: &Members) -> anyhow::Result<()> {
        self.issue_credentials(directory, identity, &members.addresses)?;
        if identity.role == Role::Node && members.nodes.iter().any(|node| node.name == identity.name && !node.worker) {
            self.authority.save_files(directory)?;
        }
        Ok(())
    }

    pub(super) fn issue_credentials(
        &self,
        directory: &Path,
        identity: &Identity,
        addresses: &[String],
    ) -> anyhow::Result<()> {
        let lifetime = if identity.role == Role::Monitor { MONITOR_LIFETIME } else { self.certificate_lifetime };
        if directory.join("ca-key.pem").exists() {
            self.authority.save_files(directory)?;
        }
        self.authority.issue_credentials(directory, identity, addresses, lifetime)?;
        Ok(())
    }
}

pub(super) fn check_distinct(nodes: &[NodeConfig]) -> anyhow::Result<()> {
    let mut seen = BTreeSet::new();
    for value in nodes.iter().flat_map(|node| [&node.name, &node.api_address, &node.raft_address]) {
        ensure!(seen.insert(value), "two nodes use {value}; each needs its own name, PORT and PORT+1");
    }
    Ok(())
}
