//! Backup, restore and the operator's override. The last two start a new epoch, which every other node then joins.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use futures::future::join_all;
use openraft::{EntryPayload, LogIdOptionExt};
use pessimist_ledger::{Command, Queries};
use pessimist_protocol::runtime::{get_now_ms, run_blocking};

use crate::network::{NodeReport, Transport};
use crate::startup::{apply_initial_entries, create_membership};
use crate::storage::{DataDirectory, Database, FaultLatch, StorageResult};
use crate::types::{Cluster, Entry, Identity, Proposal, generate_id};
use crate::{Config, Error, LedgerView};

/// Opens the file that [`download_ledger`] wrote, and verifies every page. It needs write access to the file.
pub fn open_ledger_file(path: &Path) -> Result<LedgerView, Error> {
    Ok(LedgerView::new(Database::open_file(path)?.into(), FaultLatch::default())?)
}

async fn fetch_reports(config: &Config, transport: &Transport) -> Vec<NodeReport> {
    let peers = [&config.node].into_iter().chain(config.peers.iter().filter(|peer| **peer != config.node));
    join_all(peers.map(|peer| transport.fetch_report(&peer.consensus_address))).await.into_iter().flatten().collect()
}

/// Atomically replaces `path` with a linearizable copy of the running cluster's ledger.
pub async fn download_ledger(config: &Config, path: &Path) -> Result<(), Error> {
    let transport = Transport::new(&config.credentials, None);
    let mut last_error = Error::from_unavailable("no replica is running");
    for report in fetch_reports(config, &transport).await {
        let Some(target) = report.get_identity() else { continue };
        match transport.download_ledger(&report.peer.consensus_address, target, path.into()).await {
            Ok(staged) => {
                let path = path.to_path_buf();
                return Ok(run_blocking(move || staged.persist_database(&path).map(drop)).await?);
            }
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Makes the stopped node of `config` the only voter of a new epoch with the ledger of a backup. Returns the epoch.
pub async fn restore_ledger(config: &Config, ledger: LedgerView) -> Result<u64, Error> {
    let directory = DataDirectory::acquire_lock(&config.data_directory)?;
    let reports = check_no_leader(config).await?;
    let cluster = create_cluster(&ledger, &reports)?;
    let config = config.clone();
    run_blocking(move || create_epoch(&config, &directory, cluster, &ledger, Vec::new())).await?;
    Ok(cluster.epoch)
}

/// Makes the stopped node of `config` the only voter of a new epoch with its own ledger and log. Returns the epoch.
pub async fn override_quorum(config: &Config) -> Result<u64, Error> {
    let directory = DataDirectory::acquire_lock(&config.data_directory)?;
    let reports = check_no_leader(config).await?;
    let (directory, storage) =
        run_blocking(move || directory.open_storage().map(|storage| (directory, storage))).await?;
    let storage = storage.ok_or_else(|| {
        Error::InvalidRequest(format!("{} has no Raft state; restore a backup", config.data_directory.display()))
    })?;
    let own_position = (storage.identity.cluster.epoch, storage.get_log_position()?.0);
    let get_position = |report: &&NodeReport| (report.cluster.map_or(0, |cluster| cluster.epoch), report.last_log_id);
    if let Some(report) = reports.iter().max_by_key(get_position).filter(|report| get_position(report) > own_position) {
        let name = &report.peer.name;
        return Err(Error::InvalidRequest(format!("replica {name:?} has a more recent log; run the override there")));
    }
    let ledger = storage.state_machine.create_view()?;
    let cluster = create_cluster(&ledger, &reports)?;
    // Any entry of the log may have been acknowledged, so all of them are applied.
    let entries = storage.log.list_entries(ledger.get_applied_state()?.last_log_id.next_index());
    let config = config.clone();
    run_blocking(move || create_epoch(&config, &directory, cluster, &ledger, entries)).await?;
    Ok(cluster.epoch)
}

/// A new epoch replaces the state of every other node, so it must not start while they can still commit.
async fn check_no_leader(config: &Config) -> Result<Vec<NodeReport>, Error> {
    let reports = fetch_reports(config, &Transport::new(&config.credentials, None)).await;
    match reports.iter().find(|report| report.is_leader && !report.is_leaderless) {
        None => Ok(reports),
        Some(leader) => Err(Error::InvalidRequest(format!(
            "replica {:?} leads a working cluster; a replica that lost its disk rejoins when it is started, \
             and to go back to a backup you must stop all replicas first",
            leader.peer.name
        ))),
    }
}

/// The clock orders two restores of the same backup, which know nothing of each other.
fn create_cluster(ledger: &LedgerView, reports: &[NodeReport]) -> StorageResult<Cluster> {
    let known_epochs = reports.iter().filter_map(|report| report.cluster).map(|cluster| cluster.epoch);
    let epoch = (known_epochs.fold(ledger.get_state()?.epoch, u64::max) + 1).max(get_now_ms() / 1000);
    Ok(Cluster { id: generate_id(), epoch })
}

fn create_epoch(
    config: &Config,
    directory: &DataDirectory,
    cluster: Cluster,
    ledger: &LedgerView,
    entries: Vec<Entry>,
) -> StorageResult<()> {
    let node_id = generate_id();
    // The other configured replicas are admitted, and become voters when they have joined.
    let others = config.peers.iter().filter(|peer| peer.name != config.node.name);
    let mut replicas: BTreeMap<_, _> = others.map(|peer| (generate_id(), peer.clone())).collect();
    replicas.insert(node_id, config.node.clone());
    let membership = create_membership(BTreeSet::from([node_id]), replicas);
    let command = Command::StartEpoch { epoch: cluster.epoch, now_ms: get_now_ms() };
    directory.create_storage(Identity { cluster, node_id }, Some(ledger), |state_machine| {
        state_machine.apply_entries(entries)?;
        let origin_index = state_machine.create_view()?.get_applied_state()?.last_log_id.next_index();
        let proposal = Proposal { origin_index, nonce: 0, command: pessimist_ledger::encode_value(&command).into() };
        apply_initial_entries(state_machine, [EntryPayload::Membership(membership), EntryPayload::Normal(proposal)])
    })
}
