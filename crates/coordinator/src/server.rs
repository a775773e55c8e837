//! Starts a node's parts, and stops them together.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use pessimist_consensus::{Consensus, Role};
use pessimist_protocol::pki::{self, Authority, Credentials, Identity};
use pessimist_protocol::probe::ProbeListener;
use pessimist_protocol::tls::{TlsListener, bind_listener};
use tokio::task::JoinSet;

use crate::blob::BlobStore;
use crate::maintenance::{self, MembershipHook};
use crate::state::Coordinator;
use crate::{CoordinatorConfig, NodeConfig, allocator, api, health, peers, task_handles};

/// Runs a node until `shutdown` completes or one of its parts fails.
///
/// With `bootstrap`, it creates the cluster if none of `config.nodes` has ever been in one.
pub async fn run_coordinator(
    config: CoordinatorConfig,
    bootstrap: bool,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let credentials = Credentials::load_with_overlay(&config.credentials_directory, &config.data_directory)?;
    let (identity, expected_identity) = (credentials.get_identity(), Identity::new(pki::Role::Node, &config.name));
    let directory = config.credentials_directory.display();
    ensure!(
        identity == expected_identity,
        "the certificate in {directory} is for {identity}, not for {expected_identity}"
    );
    let has_issuing_key = config.credentials_directory.join("ca-key.pem").exists();
    let authority = has_issuing_key.then(|| Authority::load_directory(&config.credentials_directory)).transpose()?;
    let address = config.api_listen_address;
    let listener = bind_listener(address).with_context(|| format!("cannot listen on api_listen_address {address}"))?;
    let probe_listener = ProbeListener::bind_address(config.probe_listen_address)?;
    let blobs = BlobStore::open_directory(&config.data_directory, config.storage.reserved_bytes)
        .with_context(|| format!("cannot open data_directory {}", config.data_directory.display()))?;

    // The log holds the archive's key and the webhook's URL. Only the owner can change the mode, which a node is not for
    // the root of a container's volume; the files' own modes then protect them.
    std::fs::set_permissions(&config.data_directory, Permissions::from_mode(0o700)).ok();

    let marker_path = maintenance::get_joined_marker_path(&config);
    if bootstrap && marker_path.exists() {
        tracing::info!(path = %marker_path.display(), "ignoring --bootstrap, since this file records an earlier cluster");
    }
    let bootstrap = bootstrap && !marker_path.exists();
    let (hook, membership_requests) = MembershipHook::new();
    let consensus = Consensus::start_node(create_consensus_config(&config, &credentials, bootstrap)?, Arc::new(hook))?;
    crate::backup::record_cluster_id(&config.data_directory, &credentials.compute_cluster_id());
    let listener = TlsListener::new(listener, &credentials);
    let coordinator = Coordinator::new(config, credentials, authority, blobs, consensus)?;
    coordinator.config.create_sandbox().remove_scratch_directory().ok();
    tracing::info!(name = coordinator.config.name, %address, "coordinator started");

    let router = api::create_router(coordinator.clone());
    let mut tasks = JoinSet::new();
    tasks.spawn(health::serve_probes(coordinator.clone(), probe_listener));
    tasks.spawn(task_handles::run_task_loops(coordinator.clone()));
    tasks.spawn(peers::monitor_peers(coordinator.peers.clone(), coordinator.heartbeats.clone()));
    let (credentials, configured_nodes) = (coordinator.credentials.clone(), coordinator.config.nodes.clone());
    tasks.spawn(peers::maintain_cluster_time(coordinator.peers.clone(), credentials, configured_nodes));
    tasks.spawn(maintenance::deliver_notifications(coordinator.clone()));
    tasks.spawn(maintenance::report_stale_archive(coordinator.clone()));
    tasks.spawn(maintenance::step_down_while_impaired(coordinator.clone()));
    tasks.spawn(maintenance::monitor_disk_latency(coordinator.clone()));
    tasks.spawn(maintenance::monitor_load(coordinator.clone()));
    tasks.spawn(maintenance::assign_standbys(coordinator.clone()));
    tasks.spawn(maintenance::serve_membership_requests(coordinator.clone(), membership_requests));
    tasks.spawn(maintenance::maintain_archive(coordinator.clone()));
    tasks.spawn(crate::backup::offer_replaced_states_once(coordinator.clone()));
    tasks.spawn(maintenance::scrub_periodically(coordinator.clone()));
    tasks.spawn(maintenance::maintain_history_copies(coordinator.clone()));
    tasks.spawn(maintenance::sweep_uploads(coordinator.clone()));
    tasks.spawn(maintenance::sweep_version_blobs(coordinator.clone()));
    tasks.spawn(
        coordinator.blobs.clone().probe_disk_periodically(coordinator.config.create_sandbox().scratch_directory),
    );
    tasks.spawn(maintenance::maintain_credentials(coordinator.clone()));
    tasks.spawn(allocator::release_freed_memory(coordinator.clone()));
    tasks.spawn(maintenance::renew_own_certificate(coordinator.clone()));

    // Requests in progress are not awaited: nothing was promised for them, and clients repeat them on another node.
    let result = tokio::select! {
        () = shutdown => Ok(()),
        never = api::serve_connections(listener, router) => match never {},
        // A leader without its driver would stall the run, whereas a node that exits is replaced.
        outcome = tasks.join_next() => Err(anyhow!("a background task ended: {outcome:?}")),
    };
    tasks.shutdown().await;
    coordinator.consensus.stop_node().await;
    result
}

pub(crate) fn create_consensus_config(
    config: &CoordinatorConfig,
    credentials: &Credentials,
    bootstrap: bool,
) -> anyhow::Result<pessimist_consensus::Config> {
    let own_node = config.get_own_node()?;
    Ok(pessimist_consensus::Config {
        data_directory: config.data_directory.clone(),
        runtime_directory: pessimist_consensus::get_runtime_directory(),
        listen_address: config.raft_listen_address,
        node: own_node.to_peer(),
        role: if own_node.worker { Role::Worker } else { Role::Voter },
        peers: config.nodes.iter().filter(|node| !node.worker).map(NodeConfig::to_peer).collect(),
        bootstrap,
        is_sole_replica: config.is_sole_replica,
        has_unique_names: config.has_unique_names,
        credentials: credentials.clone(),
    })
}
