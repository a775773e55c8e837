//! The site's copy of the cluster's decisions. It shows a cluster that has lost some, and a recovery replays it.

mod log;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use pessimist_ledger::{SiteHistory, Statement, Version};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{
    DecisionCursor, DecisionUpdate, ErrorCode, OpaqueBytes, RecoveryInvitation, RecoveryReport, ReturnedDecisions,
    SignedRecords, SignedStatement, SiteView, StatementBody, VersionMark,
};
use pessimist_protocol::{Client, ClientError};
use pessimist_site_store::{Record, Slot, Storage, read_history};
use pessimist_types::UploadStatus;

use self::log::{DecisionLog, StoredChain};
use crate::agent::create_history_header;

/// Each search for the last record that the cluster shares goes back this many times as far as the one before.
const SEARCH_FACTOR: u64 = 8;
/// The number of manifests in one request, which must fit a log entry.
const MANIFEST_PAGE_SIZE: usize = 100;

fn create_request(chain: &StoredChain, records: Vec<OpaqueBytes>) -> ReturnedDecisions {
    ReturnedDecisions {
        latest: chain.latest.clone().map(|(statement, _)| SignedRecords { statement, records }),
        statements: chain
            .registry
            .iter()
            .map(|(signed, _)| signed)
            .chain(chain.restrictions.values())
            .cloned()
            .collect(),
        signed_texts: Vec::new(),
    }
}

/// Reads the lists of revocations that release 0.2.0 or 0.3.0 has stored.
fn read_signed_lists(storage: &Storage) -> anyhow::Result<Vec<String>> {
    let unfinished = storage.read_slot(Slot::RestoreRevocations)?.map(|(_, json)| serde_json::from_slice(&json));
    let unfinished: BTreeMap<u64, String> = unfinished.transpose()?.unwrap_or_default();
    let list = storage.read_slot(Slot::Revocations)?.map(|(_, text)| String::from_utf8(text.into())).transpose()?;
    Ok(unfinished.into_values().chain(list).collect())
}

/// Fails if the cluster lacks the last decision that the site in `data_directory` has stored, which also stops it.
pub async fn show_last_decision(client: &Client, data_directory: &Path) -> anyhow::Result<()> {
    match client.return_decisions(&create_request(&StoredChain::read_directory(data_directory)?, Vec::new())).await {
        // The agent has yet to report to a recovery, which explains the loss.
        Err(error) if error.get_code() == Some(ErrorCode::Conflict) => Ok(()),
        result => Ok(result.map(drop)?),
    }
}

pub(crate) struct DecisionStore {
    data_directory: PathBuf,
    log: Arc<Mutex<DecisionLog>>,
    /// Covers the views too, which the agent uses before their decisions are durable.
    history: SiteHistory,
    /// The cluster has seen the stored head and keeps serving, so polls need not name it again.
    is_head_shown: bool,
    /// The number of records that the next poll names, while the cluster may lack the last ones.
    search_count: Option<u64>,
    /// The cluster has more to send, so the next poll must not wait.
    pub(crate) is_behind: bool,
}

impl DecisionStore {
    /// `history` is from the site's own history file.
    pub(crate) fn open_directory(data_directory: &Path, history: SiteHistory) -> anyhow::Result<Self> {
        let log = Arc::new(Mutex::new(DecisionLog::open_directory(data_directory)?));
        Ok(Self {
            data_directory: data_directory.into(),
            log,
            history,
            is_head_shown: false,
            search_count: None,
            is_behind: false,
        })
    }

    fn lock_log(&self) -> MutexGuard<'_, DecisionLog> {
        self.log.lock().expect("no holder panics")
    }

    async fn run_on_log<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut DecisionLog) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let log = self.log.clone();
        run_blocking(move || operation(&mut log.lock().expect("no holder panics"))).await
    }

    pub(crate) fn get_cursor(&self) -> DecisionCursor {
        let chain = &self.lock_log().chain;
        let head = chain.latest.as_ref().filter(|_| !self.is_head_shown).map(|(_, statement)| statement.head);
        let head = head.unwrap_or_default();
        DecisionCursor {
            generation: head.generation,
            index: head.index,
            hash: head.hash,
            records: chain.get_mark(self.search_count.unwrap_or(u64::MAX).min(chain.count_records())),
            registry_index: chain.registry.as_ref().map_or(0, |(_, statement)| statement.head.registry_index),
        }
    }

    /// Tells whether the site must store `update` before it trains.
    ///
    /// A round's quorum then proves that over half of the sites know its epoch and its site registry, so no recovery can
    /// use its version's number again.
    pub(crate) fn is_update_required(&self, update: Option<&DecisionUpdate>) -> bool {
        let Some(DecisionUpdate::Page { page, .. }) = update else { return update.is_some() };
        matches!(page.statement.decode_unverified(), Ok(StatementBody::Chain(statement))
            if statement.registry.is_some() || statement.head.generation.epoch > self.lock_log().chain.generation.epoch)
    }

    /// Tells whether the site has stored a record of the epoch of its last statement.
    pub(crate) fn has_current_epoch(&self) -> bool {
        let chain = &self.lock_log().chain;
        let is_current = |(_, statement): &(_, Statement)| statement.head.generation.epoch == chain.generation.epoch;
        self.search_count.is_none() && chain.latest.as_ref().is_some_and(is_current)
    }

    pub(crate) fn observe_view(&mut self, view: &SiteView) {
        let history = &mut self.history;
        history.version = history.version.max(view.latest_version);
        history.round = history.round.max(view.round.as_ref().map_or(0, |round| round.round));
        history.release = history.release.max(view.release.or(view.withdrawal).map_or(0, |release| release.release));
    }

    /// `restrictions` follow `update`, since a page discards the earlier ones.
    pub(crate) async fn store_reply(
        &mut self,
        update: Option<DecisionUpdate>,
        restrictions: Option<SignedStatement>,
    ) -> anyhow::Result<()> {
        self.store_update(update).await?;
        match restrictions {
            Some(statement) => self.store_restrictions(statement).await,
            None => Ok(()),
        }
    }

    async fn store_restrictions(&self, statement: SignedStatement) -> anyhow::Result<()> {
        let body = statement.decode_unverified()?;
        let stored = self.lock_log().chain.restrictions.get(&body.get_generation()).cloned();
        if stored.is_none_or(|stored| stored.decode_unverified().ok() != Some(body)) {
            self.run_on_log(|log| log.append_page(SignedRecords { statement, records: Vec::new() })).await?;
        }
        Ok(())
    }

    async fn store_update(&mut self, update: Option<DecisionUpdate>) -> anyhow::Result<()> {
        self.is_behind = false;
        let stored_count = self.lock_log().chain.count_records();
        match update {
            None => {}
            Some(DecisionUpdate::Restrictions(statement)) => self.store_restrictions(statement).await?,
            Some(DecisionUpdate::Diverged) => {
                let distance = stored_count - self.get_cursor().records.count;
                self.search_count = Some(stored_count.saturating_sub(SEARCH_FACTOR * distance + 1));
                self.is_behind = true;
            }
            Some(DecisionUpdate::Page { page, cursor }) => {
                let StatementBody::Chain(Statement { head, .. }) = page.statement.decode_unverified()? else {
                    return Ok(());
                };
                let is_last_page = cursor.records == head.records;
                // The site gives up a record only for one that contradicts it.
                if !is_last_page
                    && cursor.records.count < stored_count
                    && self.lock_log().chain.has_records(cursor.records)
                {
                    self.search_count = Some(cursor.records.count);
                } else {
                    self.run_on_log(|log| log.append_page(page)).await?;
                    (self.search_count, self.is_head_shown) = (None, false);
                }
                self.is_behind = !is_last_page;
            }
        }
        Ok(())
    }

    /// Answers `decisions_required`. The report comes last, so a recovery that has it also has all that the site keeps.
    pub(crate) async fn return_decisions(
        &mut self,
        client: &Client,
        storage: &Storage,
        highest_seen: Option<VersionMark>,
    ) -> anyhow::Result<()> {
        let RecoveryInvitation { is_report_due, epoch, latest_version, authority_pem, pending_rounds } =
            self.send_chain(client).await?;
        if is_report_due {
            client.get_credentials().install_authority(&authority_pem)?;
            // An open connection could still reach the earlier cluster.
            client.discard_connections();
            let (mut manifests, mut outcomes) = (Vec::new(), Vec::new());
            let has_chain = self.lock_log().chain.latest.is_some();
            read_history(&self.data_directory, &create_history_header(client.get_credentials()), |record| {
                match record {
                    Record::Manifest(text)
                        if !has_chain
                            && Some(Version::parse_manifest(text.as_bytes())?.manifest.version) > latest_version =>
                    {
                        manifests.push(text);
                    }
                    Record::Upload(upload)
                        if upload.status != UploadStatus::Pending && pending_rounds.contains(&upload.receipt.round) =>
                    {
                        outcomes.push(upload);
                    }
                    _ => {}
                }
                Ok(())
            })?;
            let lists = if has_chain { Vec::new() } else { read_signed_lists(storage)? };
            for texts in manifests.chunks(MANIFEST_PAGE_SIZE).chain(lists.chunks(1)) {
                client
                    .return_decisions(&ReturnedDecisions { signed_texts: texts.into(), ..Default::default() })
                    .await?;
            }
            for slot in [Slot::ReleasedModel, Slot::LatestModel] {
                let Some((version, model)) = storage.read_slot(slot)? else { continue };
                match client.return_model(version, model).await {
                    Err(ClientError::Refused(error)) => tracing::warn!(%error, "the cluster refused model {version}"),
                    result => result?,
                }
            }
            client.report_to_recovery(&RecoveryReport { epoch, highest_seen, history: self.history, outcomes }).await?;
            tracing::info!(epoch, "returned the decisions to the recovered cluster");
        }
        self.is_head_shown = true;
        Ok(())
    }

    async fn send_chain(&self, client: &Client) -> anyhow::Result<RecoveryInvitation> {
        let mut count = 0;
        loop {
            let read_request = move |log: &mut DecisionLog| {
                log.read_last_records(count)
                    .map(|records| (create_request(&log.chain, records), log.chain.count_records()))
            };
            let (request, stored_count) = self.run_on_log(read_request).await?;
            match client.return_decisions(&request).await {
                Err(error) if error.get_code() == Some(ErrorCode::Conflict) && count < stored_count => {
                    count = SEARCH_FACTOR * count.max(1);
                }
                result => return Ok(result?),
            }
        }
    }
}
