//! Writes a cluster directory: `authority/`, `operator/`, `monitor/`, and `nodes/NAME/` to copy to each machine.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use pessimist_coordinator::{CoordinatorConfig, NodeConfig};
use pessimist_protocol::pki::{Authority, Credentials, Identity, Role, replace_key};
use pessimist_task::Task;
use serde_json::json;

use super::values::{NodeAddress, parse_duration};
use crate::output::Output;

/// Prometheus cannot renew a certificate, and this one can only read metrics.
const MONITOR_LIFETIME: Duration = Duration::from_hours(20 * 365 * 24);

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
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the authority, the operator's credentials and a directory for each replica
    Create {
        /// Three or five replicas. Sites connect to PORT, and the replicas to each other also on PORT+1
        #[arg(value_name = "NAME=HOST:PORT", required = true)]
        replicas: Vec<NodeAddress>,
        /// The directory with task.toml and the reference files; each node gets a copy, without sites/
        #[arg(long, value_name = "DIRECTORY")]
        task: PathBuf,
    },
    /// Create the directory of one more node, to start before `pessimist nodes add`
    CreateNode {
        #[arg(value_name = "NAME=HOST:PORT")]
        node: NodeAddress,
        /// The directory with task.toml and the reference files
        #[arg(long, value_name = "DIRECTORY")]
        task: PathBuf,
        /// A worker stores and scores uploads, never votes, and does not get the authority's key
        #[arg(long)]
        worker: bool,
    },
    /// Issue credentials to another operator, or to an operator or node whose certificate has expired
    Issue {
        name: String,
        /// The credentials directory to write; an existing key in it is kept only for the same role and name
        #[arg(long, value_name = "DIRECTORY")]
        credentials: PathBuf,
        /// Issue them to a node instead of an operator
        #[arg(long)]
        node: bool,
        /// Issue them to a monitoring system instead of an operator
        #[arg(long, conflicts_with = "node")]
        monitor: bool,
    },
    /// Replace the authority and every key in the cluster directory; the sites follow by themselves
    RotateAuthority,
}

struct ClusterDirectory {
    path: PathBuf,
    authority: Authority,
    certificate_lifetime: Duration,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { command, directory: path, certificate_lifetime, output } = arguments;
    let authority = match command {
        Command::Create { .. } => Authority::generate_self_signed()?,
        _ => Authority::load_directory(&path.join("authority")).context("no cluster directory; set --directory")?,
    };
    let cluster = ClusterDirectory { path, authority, certificate_lifetime };
    let directories = match command {
        Command::Create { replicas, task } => cluster.create_cluster(&replicas, &task)?,
        Command::CreateNode { node, task, worker } => {
            Task::load_file(task.join("task.toml"))?;
            let mut nodes = cluster.list_current_nodes()?;
            nodes.push(node.to_config(worker));
            check_distinct(&nodes)?;
            vec![cluster.create_node(&node, &nodes, &task)?]
        }
        Command::RotateAuthority => cluster.rotate_authority()?,
        Command::Issue { name, credentials, node, monitor } => {
            let role = if node {
                Role::Node
            } else if monitor {
                Role::Monitor
            } else {
                Role::Operator
            };
            let (identity, nodes) = (Identity::new(role, name), cluster.list_current_nodes()?);
            // The earlier name may be revoked because this key was stolen.
            if Credentials::load_directory(&credentials).is_ok_and(|earlier| earlier.get_identity() != identity) {
                replace_key(&credentials)?;
            }
            cluster.issue_credentials(&credentials, &identity, &nodes)?;
            vec![credentials]
        }
    };
    output.print_result(&json!({"directories": directories}), || {
        directories.iter().map(|directory| format!("Wrote {}\n", directory.display())).collect()
    })
}

impl ClusterDirectory {
    fn create_cluster(&self, replicas: &[NodeAddress], task_directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
        Task::load_file(task_directory.join("task.toml"))?;
        let nodes: Vec<_> = replicas.iter().map(|replica| replica.to_config(false)).collect();
        check_distinct(&nodes)?;
        ensure!(
            !fs::read_dir(&self.path).is_ok_and(|mut entries| entries.next().is_some()),
            "{} is not empty; choose another --directory",
            self.path.display()
        );
        let mut directories = vec![self.path.join("authority"), self.path.join("operator"), self.path.join("monitor")];
        self.authority.save_files(&directories[0])?;
        self.issue_credentials(&directories[1], &Identity::new(Role::Operator, "operator"), &nodes)?;
        self.issue_credentials(&directories[2], &Identity::new(Role::Monitor, "monitor"), &nodes)?;
        for replica in replicas {
            directories.push(self.create_node(replica, &nodes, task_directory)?);
        }
        Ok(directories)
    }

    fn create_node(&self, node: &NodeAddress, nodes: &[NodeConfig], task_directory: &Path) -> anyhow::Result<PathBuf> {
        let directory = self.path.join("nodes").join(&node.name);
        ensure!(!directory.exists(), "{} exists; choose another name", directory.display());
        let credentials_directory = directory.join("credentials");
        self.issue_credentials(&credentials_directory, &Identity::new(Role::Node, &node.name), nodes)?;
        if nodes.iter().any(|config| config.name == node.name && !config.worker) {
            self.authority.save_files(&credentials_directory)?;
        }
        // The task directory may hold the sites' logs, or this cluster directory with its keys.
        let excluded = [task_directory.canonicalize()?.join("sites"), self.path.canonicalize()?];
        copy_directory(&task_directory.canonicalize()?, &directory.join("task"), &excluded)?;
        let config = json!({
            "name": node.name,
            "data_directory": "data",
            "credentials_directory": "credentials",
            "task_directory": "task",
            "api_listen_address": SocketAddr::new(node.choose_listen_ip(), node.port),
            "raft_listen_address": SocketAddr::new(node.choose_listen_ip(), node.port + 1),
            "certificate_lifetime_seconds": self.certificate_lifetime.as_secs(),
            "nodes": nodes,
        });
        fs::write(directory.join("coordinator.toml"), toml::to_string(&config)?)?;
        Ok(directory)
    }

    /// The new keys travel as files. A replica must not take them over a connection that the stolen key could make.
    fn rotate_authority(self) -> anyhow::Result<Vec<PathBuf>> {
        let nodes = self.list_current_nodes()?;
        let mut directories = vec![self.path.join("operator"), self.path.join("monitor")];
        for entry in fs::read_dir(self.path.join("nodes"))? {
            directories.push(entry?.path().join("credentials"));
        }
        directories.retain(|directory| directory.exists());
        directories.sort();
        let holders = directories.iter().map(|directory| Credentials::load_directory(directory));
        let holders = holders.collect::<Result<Vec<_>, _>>()?;
        let cluster = Self { authority: self.authority.generate_successor()?, ..self };
        for (directory, holder) in directories.iter().zip(holders) {
            replace_key(directory)?;
            cluster.issue_credentials(directory, &holder.get_identity(), &nodes)?;
        }
        cluster.authority.save_files(&cluster.path.join("authority"))?;
        eprintln!("Copy each node's credentials over those on its machine, and then restart all nodes.");
        Ok(directories)
    }

    fn issue_credentials(&self, directory: &Path, identity: &Identity, nodes: &[NodeConfig]) -> anyhow::Result<()> {
        let addresses: Vec<_> = nodes.iter().map(|node| node.api_address.clone()).collect();
        let lifetime = if identity.role == Role::Monitor { MONITOR_LIFETIME } else { self.certificate_lifetime };
        if directory.join("ca-key.pem").exists() {
            self.authority.save_files(directory)?;
        }
        self.authority.issue_credentials(directory, identity, &addresses, lifetime)?;
        Ok(())
    }

    /// The nodes under `nodes/` that are in the operator's address list, which `nodes add` and `nodes remove` maintain.
    fn list_current_nodes(&self) -> anyhow::Result<Vec<NodeConfig>> {
        let addresses = Credentials::load_directory(&self.path.join("operator"))?.get_replica_addresses();
        let mut nodes = Vec::new();
        for entry in fs::read_dir(self.path.join("nodes"))? {
            let path = entry?.path();
            if path.is_dir() {
                nodes.push(CoordinatorConfig::load_file(&path.join("coordinator.toml"))?.get_own_node()?.clone());
            }
        }
        nodes.retain(|node| addresses.contains(&node.api_address));
        nodes.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(nodes)
    }
}

fn check_distinct(nodes: &[NodeConfig]) -> anyhow::Result<()> {
    let mut seen = BTreeSet::new();
    for value in nodes.iter().flat_map(|node| [&node.name, &node.api_address, &node.raft_address]) {
        ensure!(seen.insert(value), "two nodes use {value}; each needs its own name, PORT and PORT+1");
    }
    Ok(())
}

fn copy_directory(source: &Path, target: &Path, excluded: &[PathBuf]) -> anyhow::Result<()> {
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (source, target) = (entry.path(), target.join(entry.file_name()));
        if excluded.contains(&source) {
            continue;
        }
        if source.is_dir() {
            copy_directory(&source, &target, excluded)?;
        } else {
            fs::copy(&source, &target).with_context(|| format!("cannot copy {}", source.display()))?;
        }
    }
    Ok(())
}
