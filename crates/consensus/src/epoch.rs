//! Backup, restore and the operator's override. The last two start a new epoch, which every other node then joins.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::{ConnectionRefused, TimedOut};
use std::path::Path;

use futures::future::join_all;
use openraft::{EntryPayload, LogIdOptionExt};
use pessimist_ledger::{Command, Queries};
use pessimist_protocol::runtime::{get_now_ms, get_system_time_ms, run_blocking};

use crate::network::{NodeReport, Transport, is_closed_reply};
use crate::node::Node;
use crate::poll::POLL_INTERVAL;
use crate::startup::{apply_initial_entries, create_membership};
use crate::storage::{DataDirectory, Database, Fault, FaultLatch, Storage, StorageResult};
use crate::succession::{Origin, PendingOverride, Position};
use crate::types::{Cluster, Entry, Identity, Proposal, StoredMembership, generate_id, list_members};
use crate::{Config, Error, LedgerView, Peer};

/// Opens the file that [`download_ledger`] wrote, and verifies every page. It needs write access to the file.
pub fn open_ledger_file(path: &Path) -> Result<LedgerView, Error> {
    Ok(LedgerView::new(Database::open_file(path)?.into(), FaultLatch::default())?)
}

/// Asks the configured replicas. One that runs but refuses the connection yields an error, and a silent one nothing.
async fn fetch_reports(config: &Config, transport: &Transport) -> Vec<Result<NodeReport, String>> {
    let peers = [&config.node].into_iter().chain(config.peers.iter().filter(|peer| **peer != config.node));
    let fetch_report = async |peer: &Peer| match transport.fetch_report(&peer.consensus_address).await {
        Ok(report) => Some(Ok(report)),
        // A node with a closed storage commits nothing, and decides about the new epoch when it has opened it.
        Err(error) if is_closed_reply(&error) || matches!(error.kind(), TimedOut | ConnectionRefused) => None,
        Err(error) => {
            let is_running = transport.is_listening(&peer.consensus_address).await;
            is_running.then(|| Err(format!("replica {:?} runs, but gives no report: {error}", peer.name)))
        }
    };
    join_all(peers.map(fetch_report)).await.into_iter().flatten().collect()
}

/// A machine in `config.peers` may have been removed, and now test a backup.
fn is_own_cluster(config: &Config, report: &NodeReport) -> bool {
    let member_count = config.peers.iter().filter(|peer| report.lists_member(peer)).count();
    report.peer == config.node || report.lists_member(&config.node) || 2 * member_count > config.peers.len()
}

/// Atomically replaces `path` with a linearizable copy of the running cluster's ledger.
pub async fn download_ledger(config: &Config, path: &Path) -> Result<(), Error> {
    let transport = Transport::new(&config.credentials, None);
    let (reports, failures): (Vec<_>, Vec<_>) =
        fetch_reports(config, &transport).await.into_iter().partition(Result::is_ok);
    let failure = failures.into_iter().find_map(Result::err);
    let mut last_error = Error::Unavailable(failure.unwrap_or_else(|| "no replica is running".into()));
    for report in reports.into_iter().flatten() {
        let Some(target) = report.get_identity() else { continue };
        if !is_own_cluster(config, &report) {
            let (name, own_name) = (&report.peer.name, &config.node.name);
            last_error = Error::Unavailable(format!("{name:?} is in a cluster that {own_name:?} is no member of"));
            continue;
        }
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
    let directory = DataDirectory::from_config(config)?;
    // A restore also replaces a corrupt state.
    let (directory, storage) = run_blocking(move || {
        let storage = open_storage(&directory).ok().flatten();
        StorageResult::Ok((directory, storage))
    })
    .await?;
    let applied = ledger.get_applied_state()?;
    let own_membership =
        storage.as_ref().and_then(|storage| storage.get_log_position().ok()).map(|position| position.1);
    let reports = check_no_quorum(config, own_membership.iter().chain([&applied.last_membership])).await?;
    let source = Position {
        cluster_id: None,
        epoch: ledger.get_state().map_err(Fault::from)?.epoch,
        log_id: applied.last_log_id,
    };
    let (cluster, origin) = create_cluster(source, storage.as_ref(), &reports);
    drop(storage);
    let config = config.clone();
    run_blocking(move || create_epoch(&config, &directory, cluster, &config.peers, (&ledger, origin), Vec::new()))
        .await?;
    Ok(cluster.epoch)
}

/// Makes the stopped node of `config` the only voter of a new epoch with its own ledger and log. Returns the epoch.
pub async fn override_quorum(config: &Config) -> Result<u64, Error> {
    let directory = DataDirectory::from_config(config)?;
    let (directory, storage) =
        run_blocking(move || open_storage(&directory).map(|storage| (directory, storage))).await?;
    let (last_log_id, membership) = storage.as_ref().map(Storage::get_log_position).transpose()?.unwrap_or_default();
    let reports = check_no_quorum(config, [&membership]).await?;
    // A node that was started on an empty disk has a storage, but no log.
    let storage = storage.filter(|_| last_log_id.is_some()).ok_or_else(|| {
        let path = config.data_directory.display();
        Error::InvalidRequest(format!("{path} has no Raft state; restore a backup, or run the override on a survivor"))
    })?;
    let own_position = (storage.identity.cluster.epoch, last_log_id);
    let get_position = |report: &&NodeReport| (report.cluster.map_or(0, |cluster| cluster.epoch), report.last_log_id);
    let latest = reports.iter().filter(|report| report.last_log_id.is_some()).max_by_key(get_position);
    if let Some(report) = latest.filter(|report| get_position(report) > own_position) {
        let name = &report.peer.name;
        return Err(Error::InvalidRequest(format!("replica {name:?} has a more recent log; run the override there")));
    }
    let (cluster, origin) = create_cluster(get_source(&storage)?, Some(&storage), &reports);
    let config = config.clone();
    run_blocking(move || continue_log(&config, &directory, cluster, &config.peers, &storage, origin)).await?;
    Ok(cluster.epoch)
}

/// Replaces `pending` with an override from this node's disk. It has the same epoch, and wins by its higher cluster ID.
pub fn repeat_override(node: &Node, pending: &PendingOverride) -> StorageResult<()> {
    let Some(storage) = open_storage(&node.directory)? else { return Ok(()) };
    let cluster = Cluster { id: pending.cluster.id + rand::random_range(1..1 << 32), ..pending.cluster };
    let origin = Origin { source: get_source(&storage)?, created_at_ms: get_system_time_ms(), ..pending.origin };
    continue_log(&node.config, &node.directory, cluster, &pending.replicas, &storage, origin)
}

/// Waits until an earlier user in this process has closed the files.
fn open_storage(directory: &DataDirectory) -> StorageResult<Option<Storage>> {
    loop {
        match directory.open_storage() {
            Err(Fault::InUse) => std::thread::sleep(POLL_INTERVAL),
            result => return result,
        }
    }
}

fn get_source(storage: &Storage) -> StorageResult<Position> {
    Ok(Position::from_log(storage.identity.cluster, storage.log.get_origin(), storage.get_log_position()?.0))
}

/// A new epoch replaces the state of every other node, so it must not start while they can still commit.
async fn check_no_quorum(
    config: &Config,
    memberships: impl IntoIterator<Item = &StoredMembership>,
) -> Result<Vec<NodeReport>, Error> {
    let transport = Transport::new(&config.credentials, None);
    let members = memberships.into_iter().flat_map(|stored| list_members(stored.membership()));
    let mut addresses: BTreeSet<_> = members.map(|member| member.peer.consensus_address).collect();
    addresses.retain(|address| config.peers.iter().all(|peer| peer.consensus_address != *address));
    let member_reports = join_all(addresses.iter().map(|address| transport.fetch_report(address)));
    let (reports, member_reports) = tokio::join!(fetch_reports(config, &transport), member_reports);
    let mut reports: Vec<_> = reports.into_iter().collect::<Result<_, _>>().map_err(|cause| {
        Error::InvalidRequest(format!("{cause}; stop it first, since it may be part of a working cluster"))
    })?;
    // A cluster that neither lists this node nor is listed by it ignores the new epoch, as in a test of a backup.
    reports.extend(member_reports.into_iter().flatten().filter(|report| report.lists_member(&config.node)));
    let has_running_majority = |report: &&NodeReport| {
        let voter_ids: BTreeSet<_> =
            report.replicas.iter().filter(|member| member.is_voter).map(|voter| voter.id).collect();
        let running_ids: BTreeSet<_> = reports.iter().map(|other| other.node_id).collect();
        2 * voter_ids.intersection(&running_ids).count() > voter_ids.len()
    };
    let cause = if let Some(leader) = reports.iter().find(|report| report.is_leader && !report.is_leaderless) {
        format!("replica {:?} leads a working cluster", leader.peer.name)
    } else if let Some(report) = reports.iter().find(has_running_majority) {
        format!("replica {:?} and a majority of its cluster run with their state", report.peer.name)
    } else {
        return Ok(reports);
    };
    Err(Error::InvalidRequest(format!(
        "{cause}; a replica that lost its disk rejoins when it is started, and to go back to a backup you must stop all \
         replicas first"
    )))
}

/// The clock orders two restores of the same backup, which know nothing of each other.
fn create_cluster(source: Position, storage: Option<&Storage>, reports: &[NodeReport]) -> (Cluster, Origin) {
    let clusters = reports.iter().filter_map(|report| report.cluster).chain(storage.map(|own| own.identity.cluster));
    let epoch = (clusters.map(|cluster| cluster.epoch).fold(source.epoch, u64::max) + 1).max(get_now_ms() / 1000);
    let origins = reports.iter().filter_map(|report| report.origin).chain(storage.and_then(|own| own.log.get_origin()));
    let created_at_ms = origins.filter_map(|origin| origin.established_at_ms).fold(get_system_time_ms(), u64::max);
    (Cluster { id: generate_id(), epoch }, Origin { source, created_at_ms, established_at_ms: None })
}

fn continue_log(
    config: &Config,
    directory: &DataDirectory,
    cluster: Cluster,
    peers: &[Peer],
    storage: &Storage,
    origin: Origin,
) -> StorageResult<()> {
    let ledger = storage.state_machine.create_view()?;
    let entries = storage.log.list_recoverable_entries(ledger.get_applied_state()?.last_log_id.next_index());
    create_epoch(config, directory, cluster, peers, (&ledger, origin), entries)
}

fn create_epoch(
    config: &Config,
    directory: &DataDirectory,
    cluster: Cluster,
    peers: &[Peer],
    source: (&LedgerView, Origin),
    entries: Vec<Entry>,
) -> StorageResult<()> {
    let node_id = generate_id();
    // The other replicas are admitted, and become voters when they have joined.
    let others = peers.iter().filter(|peer| peer.name != config.node.name);
    let mut replicas: BTreeMap<_, _> = others.map(|peer| (generate_id(), peer.clone())).collect();
    replicas.insert(node_id, config.node.clone());
    let membership = create_membership(BTreeSet::from([node_id]), replicas);
    let command = Command::StartEpoch { epoch: cluster.epoch, now_ms: get_now_ms() }
        .with_operator(config.credentials.describe_local_user(), get_now_ms());
    directory.create_storage(Identity { cluster, node_id }, Some(source), |state_machine| {
        state_machine.apply_entries(entries)?;
        let origin_index = state_machine.create_view()?.get_applied_state()?.last_log_id.next_index();
        let proposal = Proposal { origin_index, nonce: 0, command: pessimist_ledger::encode_value(&command).into() };
        apply_initial_entries(state_machine, [EntryPayload::Membership(membership), EntryPayload::Normal(proposal)])
    })
}
