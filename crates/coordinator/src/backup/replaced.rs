//! Offers a replica's replaced states to a recovery, whose source may have been an older disk.
//!
//! No node has signed such a chain, and it can end with entries that Raft never committed. So it replaces only the
//! records of a disk with an earlier log position. After any other fork, only its restrictions count.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pessimist_consensus::{LedgerView, list_replaced_states, open_ledger_file};
use pessimist_files::{PRIVATE_MODE, write_atomically};
use pessimist_ledger::{
    ChainRank, Command, DecisionQueries, DecisionRecord, Generation, LedgerState, LogPosition, Queries, ReadStore,
    RecoveryCommand, RecoveryQueries, RegistryEntry, Restrictions, Statement, StoreResult, decode_value,
};
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::{ErrorCode, OpaqueBytes};

use super::layout::BackupDirectory;
use super::source::CLUSTER_ID_FILE;
use crate::error::{Error, Result};
use crate::state::Coordinator;

/// The most registry entries in one `OfferRegistry` log entry.
const REGISTRY_PAGE_SIZE: usize = 1_000;
/// In the data directory. It holds the last epoch to which the node has offered its replaced states.
const OFFERED_EPOCH_FILE: &str = "offered-epoch.txt";
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// What a site could have kept of a replaced state, with the entries of all sites.
struct ReplacedChain {
    state: LedgerState,
    position: LogPosition,
    records: Vec<Vec<u8>>,
    entries: Vec<RegistryEntry>,
    restrictions: Option<Restrictions>,
}

impl ReplacedChain {
    /// Returns `None` for another cluster's state.
    fn read_directory(path: &Path, cluster_id: &str, scratch_directory: &Path) -> anyhow::Result<Option<Self>> {
        if std::fs::read_to_string(path.join(CLUSTER_ID_FILE)).is_ok_and(|actual| actual != cluster_id) {
            return Ok(None);
        }
        std::fs::create_dir_all(scratch_directory)?;
        let file = BackupDirectory::open_path(path)?.copy_ledger(None, scratch_directory)?;
        Ok(Some(Self::read_ledger(&open_ledger_file(file.path())?)?))
    }

    fn read_ledger(ledger: &LedgerView) -> anyhow::Result<Self> {
        let (state, entries, mut records) = (ledger.get_state()?, ledger.list_registry_entries()?, Vec::new());
        while (records.len() as u64) < state.chain.records.count {
            records.extend(ledger.list_decision_records(records.len() as u64)?);
        }
        let restrictions = state.restore.as_ref().map(|_| ledger.select_restrictions(entries.clone())).transpose()?;
        Ok(Self {
            position: ledger.get_log_position(state.epoch)?,
            state,
            records,
            entries,
            restrictions: restrictions.flatten(),
        })
    }

    /// Tells whether this chain shares a record of the latest generation that `ledger` has recovered.
    ///
    /// Otherwise a rotation or a recovery has superseded it, whichever generation its own records claim.
    fn is_current(&self, ledger: &impl ReadStore) -> StoreResult<bool> {
        let generation = ledger.get_recovered_generation()?;
        for bytes in self.records.iter().rev() {
            let record: DecisionRecord = decode_value(bytes)?;
            if ledger.has_records(record.compute_mark(bytes))? {
                return Ok(record.generation == generation);
            }
        }
        Ok(generation == Generation::default())
    }
}

/// Returns this node's decisions to a recovery that has ended without it, as a late site does. Then decides
/// on the models that the recovery could not search for on every node.
pub async fn offer_replaced_states_once(coordinator: Arc<Coordinator>) {
    let path = coordinator.config.data_directory.join(OFFERED_EPOCH_FILE);
    let offer_states = async || {
        coordinator.wait_for_read_barrier().await?;
        let epoch = coordinator.read_ledger(|ledger| ledger.get_state())?.epoch;
        // A recovery of release 0.4.0 has no origin, and ended before this node's upgrade.
        let has_origin = epoch > 0 && coordinator.read_ledger(|ledger| ledger.find_origin_after(epoch - 1))?.is_some();
        if !has_origin || coordinator.is_worker() {
            return Ok(());
        }
        coordinator.wait_for_ledger(|ledger| Ok(ledger.get_state()?.restore.is_none())).await;
        if !std::fs::read_to_string(&path).is_ok_and(|text| text == epoch.to_string()) {
            coordinator.offer_replaced_chains().await?;
            coordinator.offer_replaced_models().await?;
        }
        while !coordinator.confirm_blobs(coordinator.read_ledger(|ledger| ledger.list_undecided_models())?).await? {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Result::<_>::Ok(())
    };
    while let Err(error) = offer_states().await {
        tracing::debug!(%error, "cannot offer the replaced states");
        tokio::time::sleep(RETRY_DELAY).await;
    }
    std::future::pending().await
}

impl Coordinator {
    fn list_replaced_states(&self) -> Result<Vec<PathBuf>> {
        list_replaced_states(&self.config.data_directory)
            .map_err(|error| Error::new(ErrorCode::Unavailable, format!("cannot list the replaced states: {error}")))
    }

    /// Offers the chain of the last state that this node had in each earlier epoch.
    pub async fn offer_replaced_chains(&self) -> Result<()> {
        self.wait_for_read_barrier().await?;
        let (own_epoch, mut epochs) = (self.read_ledger(|ledger| ledger.get_state())?.epoch, HashSet::new());
        for path in self.list_replaced_states()?.into_iter().rev() {
            let (cluster_id, directory) = (self.credentials.compute_cluster_id(), path.clone());
            let scratch_directory = self.config.create_sandbox().scratch_directory;
            let read_chain = move || ReplacedChain::read_directory(&directory, &cluster_id, &scratch_directory);
            match run_blocking(read_chain).await {
                Ok(Some(chain)) if chain.state.epoch < own_epoch && epochs.insert(chain.state.epoch) => {
                    self.offer_chain(chain).await?
                }
                Ok(_) => {}
                // A damaged disk is a common reason for a recovery.
                Err(error) => tracing::error!(path = %path.display(), "cannot read the replaced state: {error:#}"),
            }
        }
        Ok(())
    }

    async fn offer_chain(&self, chain: ReplacedChain) -> Result<()> {
        let head = chain.state.chain;
        if head.generation.epoch > chain.state.epoch || !self.read_ledger(|ledger| chain.is_current(ledger))? {
            return Ok(());
        }
        let statement = Statement { head, records: head.records, registry: None };
        let records = chain.records.into_iter().map(OpaqueBytes).collect();
        match self.offer_records(&statement, records, Some(ChainRank::Disk(chain.position))).await {
            Err(error) if error.get_code() == ErrorCode::InvalidRequest => {
                tracing::error!(%error, "the recovery refuses the chain of a replaced state");
                return Ok(());
            }
            result => result?,
        }
        let now_ms = get_now_ms();
        let mut commands = Vec::new();
        if let Some(restrictions) = chain.restrictions {
            commands.push(RecoveryCommand::OfferRestrictions { restrictions, now_ms });
        }
        // The head of an unfinished recovery does not describe its site registry.
        if chain.state.restore.is_none() && !self.read_ledger(|ledger| ledger.has_decision(head.index, head.hash))? {
            let mut pages = Vec::from_iter(chain.entries.chunks(REGISTRY_PAGE_SIZE).map(<[_]>::to_vec));
            pages.resize(pages.len().max(1), Vec::new());
            commands.extend(pages.into_iter().map(|entries| RecoveryCommand::OfferRegistry { head, entries, now_ms }));
        }
        for command in commands {
            self.propose_command(Command::Recovery(command)).await?;
        }
        Ok(())
    }

    /// Supplies each model that the ledger lacks and a replaced state has. It follows `offer_replaced_chains`.
    pub async fn offer_replaced_models(&self) -> Result<()> {
        self.wait_for_read_barrier().await?;
        for task in self.list_tasks()? {
            task.offer_task_models().await?;
        }
        // Without the file, the next start repeats the offer.
        let epoch = self.read_ledger(|ledger| ledger.get_state())?.epoch.to_string();
        let path = self.config.data_directory.join(OFFERED_EPOCH_FILE);
        run_blocking(move || anyhow::Ok(write_atomically(&path, epoch.as_bytes(), PRIVATE_MODE)?)).await.ok();
        Ok(())
    }

    async fn offer_task_models(&self) -> Result<()> {
        // `recover` also writes the models that an earlier recovery has forgotten and its source still has.
        let mut paths = self.list_replaced_states()?;
        paths.push(self.config.data_directory.clone());
        for version in self.read_ledger(|ledger| ledger.list_versions(0, usize::MAX))? {
            let (version, hash) = (version.manifest.version, version.manifest.model_hash);
            if self.read_ledger(|ledger| ledger.get_blob(hash))?.is_some() {
                continue;
            }
            let paths = paths.clone();
            let read_model = move || {
                Result::<_>::Ok(
                    paths.iter().find_map(|path| BackupDirectory::open_path(path).ok()?.read_blob(hash, None)),
                )
            };
            if let Some(bytes) = run_blocking(read_model).await? {
                let command =
                    RecoveryCommand::AdoptModel { version, model: self.replicator.store_version_blob(bytes).await? };
                self.propose_command(Command::Recovery(command)).await?;
            }
        }
        Ok(())
    }
}
