//! On the leader, appends the committed entries to the archive, after the blobs that they name.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, pending};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use openraft::async_runtime::WatchReceiver;
use openraft::{EntryPayload, ReadPolicy};
use pessimist_ledger::{BlobKind, Command, Queries, TaskQueries};
use pessimist_protocol::runtime::run_blocking;
use pessimist_types::Hash;
use tokio::time::sleep;

use super::control::Leadership;
use super::history::{Head, History, Listing, Segment, Snapshot, prepare_attachment};
use super::rebuild::is_established;
use super::state::{ArchiveState, Mode};
use super::{ArchiveError, ArchiveResult};
use crate::storage::LedgerView;
use crate::types::Entry;

/// How often an idle leader tests the archive.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The number of blobs that are written to the archive at a time.
const BLOB_CONCURRENCY: usize = 4;
/// How long the blobs of one segment may take before the archive counts as slow.
const BLOB_DELAY_LIMIT: Duration = Duration::from_secs(5);
const MAX_SEGMENT_ENTRIES: u64 = 1024;
/// The least replay cost of a segment: reading a small one takes about as long as reading this much of a snapshot.
const SEGMENT_COST_BYTES: u64 = 32 << 10;
/// A snapshot is due when replaying its segments costs more than this, and more than reading the snapshot.
const MIN_REPLAY_BYTES: u64 = if cfg!(test) { 20 * SEGMENT_COST_BYTES } else { 32 << 20 };

fn list_named_blobs(entries: &[Entry]) -> Vec<(BlobKind, Hash)> {
    let commands = entries.iter().filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(proposal) => pessimist_ledger::decode_value::<Command>(&proposal.command).ok(),
        _ => None,
    });
    commands.flat_map(|command| command.list_version_blobs()).collect()
}

/// The step of a compaction that runs beside the appends.
type Compaction<'a> = BoxFuture<'a, ArchiveResult<Option<Snapshot>>>;

impl Leadership<'_> {
    /// Returns at the first failure. The next call reads the archive's head again.
    pub(super) async fn write_archive(&self) -> ArchiveResult<Infallible> {
        let view = self.session.storage.state_machine.create_view()?;
        let state = view.get_archive_state()?.expect("the writer runs only with an archive");
        let history = &History::open_epoch(&state.attachment, self.session.storage.identity.cluster.epoch).await?;
        let listing = history.list_segments().await?;
        if listing.head.as_ref().is_some_and(|head| head.is_sealed) {
            return Err(ArchiveError::Sealed);
        }
        let (mut head, mut compaction): (_, Option<Compaction>) = match self.verify_head(&listing, &state).await? {
            Some(head) => {
                drop(view);
                (head, None)
            }
            None => {
                let obsolete_number = listing.head.as_ref().map_or(0, |head| head.snapshot.first_segment);
                let head = self.begin_history(history, listing, view, state).await?;
                (head, Some(self.delete_obsolete_objects(history, obsolete_number).boxed()))
            }
        };
        self.release_state(&head.state);
        // An archive that can only be read has not recovered.
        if compaction.is_some() || head.state.get_index() >= self.get_committed_index() {
            self.record_progress(&head);
        }
        let (gate, mut probed_at) = (self.session.storage.get_gate(), Instant::now());
        loop {
            if compaction.is_none() && head.replay_bytes > MIN_REPLAY_BYTES.max(head.snapshot.size_bytes) {
                compaction = Some(self.compact_history(history, head.clone()).boxed());
            }
            let append_or_confirm = async {
                let mut metrics = self.session.raft.metrics();
                let index = Some(head.state.get_index());
                let commit = metrics.wait_until(|metrics| metrics.local_committed.map(|id| id.index) > index);
                tokio::select! {
                    _ = commit => {}
                    () = gate.wait_for_read() => {}
                    () = sleep(PROBE_INTERVAL.saturating_sub(probed_at.elapsed())) => {}
                }
                self.record_attempt();
                if probed_at.elapsed() >= PROBE_INTERVAL {
                    history.require_last_segment(head.number).await?;
                    probed_at = Instant::now();
                }
                if self.get_committed_index() > head.state.get_index() {
                    return gate.confirm_reads_with(self.append_segment(history, &head, head.number + 1)).await;
                }
                gate.confirm_reads_with(self.time_request(false, history.confirm_head(&head))).await?;
                Ok(head.clone())
            };
            let (mut new_head, step) = run_beside(append_or_confirm, &mut compaction).await?;
            self.record_progress(&new_head);
            if let Some(snapshot) = step {
                let obsolete_number = std::mem::replace(&mut new_head.snapshot, snapshot).first_segment;
                new_head.replay_bytes = 0;
                self.record_attempt();
                new_head = self.append_segment(history, &new_head, new_head.number + 1).await?;
                self.record_progress(&new_head);
                // The previous snapshot stays for readers that have begun with it.
                compaction = Some(self.delete_obsolete_objects(history, obsolete_number).boxed());
            }
            head = new_head;
        }
    }

    /// Returns the head if the log continues it, and `None` if the archive needs a new snapshot.
    async fn verify_head(&self, listing: &Listing, applied: &ArchiveState) -> ArchiveResult<Option<Head>> {
        if applied.mode == Mode::Suspended {
            return Ok(None);
        }
        if let Some(head) = listing.head.as_ref().filter(|head| head.state.get_index() >= applied.get_index()) {
            let last_index = head.state.get_index().min(self.get_committed_index());
            let entries = self.session.storage.log.list_entries(applied.get_index() + 1..=last_index);
            if applied.clone().with_entries(&entries) != head.state {
                return Err(self.confirm_divergence().await);
            }
            if listing.is_complete {
                return Ok(Some(head.clone()));
            }
        }
        // An incomplete archive cannot show which Raft cluster is the current one, so no other cluster may be running.
        self.record_failure(ArchiveError::Incomplete);
        let is_leader = self.session.raft.get_read_linearizer(ReadPolicy::ReadIndex).await.is_ok();
        let has_competing_cluster = !is_established(&self.session.storage) || self.node.contact.has_other_cluster();
        if is_leader && !has_competing_cluster { Ok(None) } else { Err(ArchiveError::Incomplete) }
    }

    /// A later leader of the same cluster also writes segments that this node lacks.
    async fn confirm_divergence(&self) -> ArchiveError {
        match self.session.raft.get_read_linearizer(ReadPolicy::ReadIndex).await {
            Ok(_) => ArchiveError::Diverged,
            Err(_) => ArchiveError::Other("this node no longer leads".into()),
        }
    }

    /// Writes a snapshot of `view`, and the first segment that names it.
    async fn begin_history(
        &self,
        history: &History,
        listing: Listing,
        view: LedgerView,
        state: ArchiveState,
    ) -> ArchiveResult<Head> {
        if listing.head.as_ref().is_some_and(|head| self.is_contradicted_by(head, state.clone())) {
            return Err(self.confirm_divergence().await);
        }
        prepare_attachment(&state.attachment, &self.node.config.credentials).await?;
        let (number, membership) = (listing.next_number, view.get_applied_state()?.last_membership);
        let snapshot = self.write_snapshot(history, view, number).await?;
        let (cluster, membership) = (self.session.storage.identity.cluster, membership.membership().clone());
        let start = Head { number, cluster, state, membership, snapshot, replay_bytes: 0, is_sealed: false };
        self.append_segment(history, &start, number).await
    }

    /// Writes the committed entries after `previous` as segment `number`.
    async fn append_segment(&self, history: &History, previous: &Head, number: u64) -> ArchiveResult<Head> {
        let (storage, first_index) = (&self.session.storage, previous.state.get_index() + 1);
        let last_index = self.get_committed_index().min(first_index + MAX_SEGMENT_ENTRIES - 1);
        let entries = storage.log.list_entries(first_index..=last_index);
        if first_index + (entries.len() as u64) <= last_index {
            return Err(ArchiveError::Other("it is further behind than the log reaches".into()));
        }
        // The timeout of a large blob is minutes, and every later entry waits for it unless the archive is suspended.
        let report_delay = async {
            sleep(BLOB_DELAY_LIMIT).await;
            self.record_delay();
            pending::<Infallible>().await
        };
        let blob_bytes = tokio::select! {
            result = self.write_blobs(history, list_named_blobs(&entries)) => result?,
            never = report_delay => match never {},
        };
        let mut head = Head { number, cluster: storage.identity.cluster, ..previous.clone() };
        let mut entry_bytes = 0;
        for entry in &entries {
            head.state.apply_entry(entry);
            match &entry.payload {
                EntryPayload::Membership(membership) => head.membership = membership.clone(),
                EntryPayload::Normal(proposal) => entry_bytes += proposal.command.len() as u64,
                EntryPayload::Blank => {}
            }
        }
        // No reader needs a replaced merge state, but only a compaction deletes it.
        head.replay_bytes += SEGMENT_COST_BYTES.max(entry_bytes + blob_bytes / 8);
        let segment = Segment { head, previous: previous.state.position, entries };
        self.time_request(true, history.create_segment(&segment)).await?;
        Ok(segment.head)
    }

    /// Returns the number of bytes written.
    async fn write_blobs(&self, history: &History, blobs: Vec<(BlobKind, Hash)>) -> ArchiveResult<u64> {
        let write_blob = |(kind, hash)| async move {
            let Some(bytes) = self.blob_source.load_blob(hash).await.map_err(ArchiveError::Other)? else {
                tracing::warn!(%hash, "the archive omits a blob that the replicas have lost");
                return Ok(0);
            };
            let size_bytes = bytes.len() as u64;
            history.write_blob(kind, hash, bytes).await.map(|()| size_bytes)
        };
        let sizes = stream::iter(blobs).map(write_blob).buffer_unordered(BLOB_CONCURRENCY);
        sizes.try_fold(0, |total, size_bytes| async move { Ok(total + size_bytes) }).await
    }

    async fn write_snapshot(&self, history: &History, view: LedgerView, first_segment: u64) -> ArchiveResult<Snapshot> {
        let archived: HashSet<_> = history.list_blobs(BlobKind::Model).await?.into_iter().collect();
        let (view, blobs) = run_blocking(move || {
            let mut models = Vec::new();
            for kind in [BlobKind::Model, BlobKind::History] {
                let hashes = view.list_blobs(kind, None, usize::MAX)?.into_iter().map(|blob| blob.hash);
                models.extend(hashes.filter(|hash| !archived.contains(hash)).map(|hash| (kind, hash)));
            }
            let merge_states = view.list_merge_states()?.into_iter().map(|hash| (BlobKind::MergeState, hash));
            ArchiveResult::Ok((view, merge_states.chain(models).collect()))
        })
        .await?;
        self.write_blobs(history, blobs).await?;
        history.write_snapshot(view, first_segment).await
    }

    async fn compact_history(&self, history: &History, head: Head) -> ArchiveResult<Option<Snapshot>> {
        let index = head.state.get_index();
        self.node.status.subscribe().wait_for(|status| status.applied_index >= index).await.ok();
        let view = self.session.storage.state_machine.create_view()?;
        self.write_snapshot(history, view, head.number + 1).await.map(Some)
    }

    pub(super) async fn delete_obsolete_objects(
        &self,
        history: &History,
        first_segment: u64,
    ) -> ArchiveResult<Option<Snapshot>> {
        // The listing comes first, so that the ledger or the log names each listed merge state that is still needed.
        let mut merge_states = history.list_blobs(BlobKind::MergeState).await?;
        // After a pause of this node, the listing can have a later leader's merge states, which its log lacks.
        if self.session.raft.get_read_linearizer(ReadPolicy::ReadIndex).await.is_err() {
            merge_states.clear();
        }
        let (storage, view) = (&self.session.storage, self.session.storage.state_machine.create_view()?);
        let first_index = view.get_applied_state()?.last_log_id.map_or(0, |log_id| log_id.index);
        let named = list_named_blobs(&storage.log.list_entries(first_index..=u64::MAX));
        let current = view.list_merge_states()?;
        drop(view);
        merge_states.retain(|&hash| !current.contains(&hash) && !named.contains(&(BlobKind::MergeState, hash)));
        history.delete_objects(first_segment, merge_states).await.map(|()| None)
    }
}

/// Runs `append` to its end, and `compaction` meanwhile. Returns the snapshot too, if that step has ended.
async fn run_beside(
    append: impl Future<Output = ArchiveResult<Head>>,
    compaction: &mut Option<Compaction<'_>>,
) -> ArchiveResult<(Head, Option<Snapshot>)> {
    let mut snapshot = None;
    let run_step = async {
        while let Some(step) = compaction {
            match step.await {
                Ok(result) => (snapshot, *compaction) = (result, None),
                // Appends need no compaction, and the next one is due at once.
                Err(error) => {
                    tracing::warn!(%error, "cannot compact the archive");
                    *compaction = Some(sleep(12 * PROBE_INTERVAL).map(|()| Ok(None)).boxed());
                }
            }
        }
        pending::<Infallible>().await
    };
    let head = tokio::select! {
        result = append => result?,
        never = run_step => match never {},
    };
    Ok((head, snapshot))
}
