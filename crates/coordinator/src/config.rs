//! The configuration file of `pessimist coordinator`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use pessimist_consensus::{get_runtime_directory, get_runtime_record_path};
use pessimist_reference_check::Sandbox;
use serde::{Deserialize, Serialize};

/// Settings of one coordinator node. Relative paths are resolved against the directory of the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    /// The node's name, which must equal the name in its certificate.
    pub name: String,
    /// Shared by the nodes that can fail together, such as those of one data centre.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Makes a worker a shard: sites prefer it to other nodes, and its uploads are copied to shards instead of replicas.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shard: bool,
    /// Holds the Raft log, the ledger and the blobs.
    pub data_directory: PathBuf,
    /// Holds the CA certificate, the node's certificate and key, and the issuing key.
    pub credentials_directory: PathBuf,
    /// A task archive or directory, which a ledger without a task imports if a majority of the replicas has the same.
    #[serde(default, alias = "task_directory", skip_serializing_if = "Option::is_none")]
    pub initial_task: Option<PathBuf>,
    /// The URL of an archive, which a cluster attaches if it has never had one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_archive: Option<pessimist_archive::Location>,
    /// Local socket of the HTTP API.
    pub api_listen_address: SocketAddr,
    /// Local socket of the Raft transport.
    pub raft_listen_address: SocketAddr,
    /// Local socket of the health probes, which need no certificate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub probe_listen_address: Option<SocketAddr>,
    /// Threads that score uploads. The default is the number of available cores.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scoring_thread_count: Option<std::num::NonZeroUsize>,
    /// The lifetime of a certificate that a site gets at enrolment. The default is 365 days.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate_lifetime_seconds: Option<std::num::NonZeroU64>,
    /// Ignored. Release 0.3.0 had this key, and its configurations must stay valid.
    #[serde(default, skip_serializing)]
    pub exclusion_delay_seconds: Option<u64>,
    /// Set by `--sole-replica`. It must not be in the file, which can be rolled back together with the disk.
    #[serde(skip)]
    pub is_sole_replica: bool,
    /// How long a replica must be out of service before a standby replaces it. The default is 30.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replacement_delay_seconds: Option<std::num::NonZeroU64>,
    /// Set by `pessimist local`, which runs all replicas and can change their ports.
    #[serde(skip)]
    pub has_unique_names: bool,
    /// Set by `pessimist local`, whose `--method` compares the baselines on a user's own logs.
    #[serde(skip)]
    pub allows_research_settings: bool,
    #[serde(default)]
    pub storage: StorageConfig,
    #[serde(default)]
    pub sandbox: SandboxConfig,
    /// The initial membership for `--bootstrap`. On other starts, the nodes to contact, this one included.
    pub nodes: Vec<NodeConfig>,
}

/// How other nodes and sites reach one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    /// `host:port` of the HTTP API.
    pub api_address: String,
    /// `host:port` of the Raft transport.
    pub raft_address: String,
    /// A worker stores and scores uploads, but never votes or leads.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub worker: bool,
}

impl NodeConfig {
    pub(crate) fn to_peer(&self) -> pessimist_consensus::Peer {
        let Self { name, api_address, raft_address: consensus_address, .. } = self.clone();
        pessimist_consensus::Peer { name, api_address, consensus_address }
    }

    /// Returns the file in memory-backed storage that proves the node's disk current after a restart of its process.
    pub fn get_runtime_record_path(&self) -> PathBuf {
        get_runtime_record_path(&get_runtime_directory(), &self.raft_address)
    }
}

/// What a reference command may use, besides installed software and its copy of the task.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SandboxConfig {
    /// It may read and write beneath these paths.
    pub allowed_paths: Vec<PathBuf>,
    /// It cannot read a file beneath these, nor beneath `data_directory` and `credentials_directory`.
    pub denied_paths: Vec<PathBuf>,
}

/// Disk limits of the blob store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// Resolved uploads are deleted after this time.
    pub upload_retention_hours: u32,
    /// Resolved uploads are deleted, oldest round first, while they occupy more than this.
    pub upload_retention_bytes: u64,
    /// Uploads are refused when they would leave less free disk space than this, so that Raft can still commit.
    pub reserved_bytes: u64,
    /// The leader moves the upload records of all but this many rounds of each task from the ledger to history files.
    pub recent_round_count: u32,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            upload_retention_hours: 48,
            // Two rounds of 50,000 sites on three replicas. An upload is the base of its site's next patch.
            upload_retention_bytes: 4 << 30,
            reserved_bytes: 256 << 20,
            recent_round_count: 50,
        }
    }
}

impl CoordinatorConfig {
    /// Reads and validates the TOML file at `path`.
    pub fn load_file(path: &Path) -> anyhow::Result<Self> {
        let text = pessimist_task::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
        let resolved_path = pessimist_files::resolve_config_path(path, &text)?;
        let base_directory = std::path::absolute(resolved_path)?.parent().map(Path::to_path_buf).unwrap_or_default();
        Self::parse_toml(&text, &base_directory).with_context(|| format!("invalid configuration in {}", path.display()))
    }

    fn parse_toml(text: &str, base_directory: &Path) -> anyhow::Result<Self> {
        let mut config: Self = toml::from_str(text)?;
        let SandboxConfig { allowed_paths, denied_paths } = &mut config.sandbox;
        let paths = [&mut config.data_directory, &mut config.credentials_directory].into_iter();
        for path in paths.chain(&mut config.initial_task).chain(allowed_paths).chain(denied_paths) {
            *path = base_directory.join(&*path);
        }
        if !config.get_own_node()?.worker && config.shard {
            bail!("`shard = true` needs `worker = true` in the entry of `nodes` for {:?}", config.name);
        }
        for (index, node) in config.nodes.iter().enumerate() {
            if config.nodes[..index].iter().any(|earlier| earlier.name == node.name) {
                bail!("`nodes` lists the name {:?} twice", node.name);
            }
        }
        Ok(config)
    }

    pub(crate) fn create_sandbox(&self) -> Sandbox {
        let SandboxConfig { allowed_paths, mut denied_paths } = self.sandbox.clone();
        denied_paths.extend([self.data_directory.clone(), self.credentials_directory.clone()]);
        Sandbox { scratch_directory: self.data_directory.join("checks"), allowed_paths, denied_paths }
    }

    /// Returns the entry of `nodes` that describes this node.
    pub fn get_own_node(&self) -> anyhow::Result<&NodeConfig> {
        let own_node = self.nodes.iter().find(|node| node.name == self.name);
        own_node.with_context(|| format!("`nodes` has no entry for this node's name {:?}", self.name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = r#"
        name = "a"
        data_directory = "data"
        credentials_directory = "/etc/credentials"
        task_directory = "task"
        api_listen_address = "0.0.0.0:7400"
        raft_listen_address = "0.0.0.0:7401"
    "#;

    fn parse_with_nodes(names: &[&str]) -> anyhow::Result<CoordinatorConfig> {
        let format_node = |name| format!("[[nodes]]\nname = '{name}'\napi_address = 'h:1'\nraft_address = 'h:2'\n");
        let nodes: String = names.iter().map(format_node).collect();
        CoordinatorConfig::parse_toml(&format!("{HEADER}\n{nodes}"), Path::new("/base"))
    }

    #[test]
    fn relative_paths_are_resolved_and_serialization_round_trips() {
        let config = parse_with_nodes(&["a", "b"]).unwrap();
        assert_eq!(config.data_directory, Path::new("/base/data"));
        assert_eq!(config.credentials_directory, Path::new("/etc/credentials"));
        let text = toml::to_string(&config).unwrap();
        assert_eq!(CoordinatorConfig::parse_toml(&text, Path::new("/other")).unwrap(), config);
    }

    #[test]
    fn key_of_release_0_3_0_is_accepted_and_a_stored_confirmation_is_refused() {
        let node = "[[nodes]]\nname = 'a'\napi_address = 'h:1'\nraft_address = 'h:2'";
        let parse_line = |line| CoordinatorConfig::parse_toml(&format!("{HEADER}\n{line}\n{node}"), Path::new("/"));
        parse_line("exclusion_delay_seconds = 300").unwrap();
        assert!(parse_line("is_sole_replica = true").unwrap_err().to_string().contains("unknown field"));
    }

    #[test]
    fn invalid_node_lists_are_refused() {
        assert!(parse_with_nodes(&["b"]).unwrap_err().to_string().contains("no entry for this node's name \"a\""));
        assert!(parse_with_nodes(&["a", "a"]).unwrap_err().to_string().contains("\"a\" twice"));
    }
}
