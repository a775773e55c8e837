//! Copies of the ledger: the one that a backup saves, and those from which the replicas of a new epoch start.

use std::collections::BTreeMap;
use std::io::ErrorKind::{ConnectionRefused, TimedOut};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::{EntryPayload, LogIdOptionExt};
use pessimist_ledger::{Command, Response, decode_value, encode_value};
use pessimist_protocol::runtime::run_blocking;

use crate::archive::create_recovery_payload;
use crate::lifecycle::RETRY_DELAY;
use crate::network::{Transport, is_closed_reply};
use crate::startup::{apply_initial_entries, create_membership};
use crate::storage::{BufferedDatabase, Database, Fault, FaultLatch, write_recovered_state};
use crate::types::{Cluster, Identity, Proposal, generate_id};
use crate::{Config, Error, LedgerView, Peer};

/// A healthy majority has a leader within this time.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(30);

/// Opens the file that [`download_ledger`] wrote, and verifies every page. It needs write access to the file.
pub fn open_ledger_file(path: &Path) -> Result<LedgerView, Error> {
    Ok(LedgerView::new(BufferedDatabase::new(Database::open_file(path)?)?.into(), FaultLatch::default(), None))
}

/// Atomically replaces `path` with a linearizable copy of the running cluster's ledger.
///
/// While a replica runs, it waits up to `QUORUM_TIMEOUT` for an election to end or a stalled quorum to return.
pub async fn download_ledger(config: &Config, path: &Path) -> Result<(), Error> {
    let transport = Transport::new(&config.credentials, None);
    let peers: Vec<_> =
        [&config.node].into_iter().chain(config.peers.iter().filter(|peer| **peer != config.node)).collect();
    let deadline = Instant::now() + QUORUM_TIMEOUT;
    loop {
        let reports = join_all(peers.iter().map(|peer| transport.fetch_report(&peer.consensus_address))).await;
        let (mut last_error, mut may_recover) = (Error::Unavailable("no replica is running".into()), false);
        for (peer, report) in peers.iter().zip(reports) {
            let target = match report {
                Ok(report) => report.get_identity(),
                Err(error) if is_closed_reply(&error) || matches!(error.kind(), TimedOut | ConnectionRefused) => {
                    may_recover |= error.kind() != ConnectionRefused;
                    None
                }
                Err(error) => {
                    last_error = Error::Unavailable(format!("replica {:?} gives no report: {error}", peer.name));
                    None
                }
            };
            let Some(target) = target else { continue };
            match transport.download_ledger(&peer.consensus_address, target, path.into()).await {
                Ok(staged) => {
                    let path = path.to_path_buf();
                    return Ok(run_blocking(move || staged.persist_database(&path).map(drop)).await?);
                }
                Err(error) => {
                    may_recover |= matches!(error, Error::Unavailable(_));
                    last_error = error;
                }
            }
        }
        if !may_recover || Instant::now() >= deadline {
            return Err(last_error);
        }
        tracing::debug!("no replica sent its ledger: {last_error}");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Writes the first Raft state of `epoch` into the data directory of each replica: `ledger`, after `commands`.
///
/// It replaces nothing. A node takes that state when it starts with an authority of `epoch`. `is_latest_attachment`
/// tells that no attachment of an archive has followed that of `ledger`.
pub fn create_epoch(
    ledger: &LedgerView,
    epoch: u64,
    commands: &[Command],
    is_latest_attachment: bool,
    replicas: &[(Peer, PathBuf)],
) -> Result<(), Error> {
    let cluster = Cluster { id: generate_id(), epoch };
    let node_ids: Vec<_> = replicas.iter().map(|_| generate_id()).collect();
    let peers = BTreeMap::from_iter(node_ids.iter().copied().zip(replicas.iter().map(|(peer, _)| peer.clone())));
    let origin_index = ledger.get_applied_state()?.last_log_id.next_index();
    let archive_state = ledger.get_archive_state()?;
    let mut payloads = Vec::from_iter(archive_state.map(|state| create_recovery_payload(&state, is_latest_attachment)));
    payloads.push(EntryPayload::Membership(create_membership(peers)));
    let first_command_index = payloads.len();
    payloads.extend((0..).zip(commands).map(|(nonce, command)| {
        EntryPayload::Normal(Proposal { origin_index, nonce, command: encode_value(command).into() })
    }));
    for (node_id, (_, data_directory)) in node_ids.into_iter().zip(replicas) {
        write_recovered_state(data_directory, Identity { cluster, node_id }, ledger, |state_machine| {
            for response in apply_initial_entries(state_machine, payloads.clone())?.split_off(first_command_index) {
                let response: Response = decode_value(&response.unwrap_or_default())?;
                response.into_result().map_err(|error| Fault::Other(error.to_string()))?;
            }
            Ok(())
        })?;
    }
    Ok(())
}
