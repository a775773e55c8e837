//! Attaches and detaches the archive, and on the leader suspends it while it fails.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use openraft::async_runtime::WatchReceiver;
use pessimist_archive::{Location, Store};
use pessimist_ledger::{ArchiveOutageQueries, Command, RecoveryCommand};
use pessimist_protocol::runtime::get_system_time_ms;
use pessimist_types::Hash;
use tokio::time::{sleep, timeout};

use super::history::{Head, History, KEY_OBJECT, prepare_attachment};
use super::rebuild::is_established;
use super::state::{ArchiveCommand, ArchiveState, Attachment, Mode};
use super::{ArchiveError, ArchiveResult};
use crate::node::Node;
use crate::session::Session;
use crate::types::{Proposal, TypeConfig};
use crate::{Consensus, Error};

/// How often the leader checks whether the archive's mode must change.
const STEP_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How often a node tests its access to an archive that works.
const ACCESS_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// How long commits wait for a failing archive before the leader suspends it.
const SUSPENSION_DELAY: Duration = Duration::from_secs(5);
/// How long the first reads of a leader wait for a suspended archive.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(3);
/// The duration above which a request to the archive counts as slow. A round makes over ten requests in a row.
pub const SLOW_REQUEST: Duration = Duration::from_secs(1);
/// The number of recent slow requests at which the archive counts as failing.
const MAX_SLOW_REQUESTS: usize = 4;
/// A slow request is forgotten after a fast write, or after this time.
const SLOW_REQUEST_LIFETIME: Duration = Duration::from_secs(60);

/// Supplies the models, tasks and merge states that log entries name.
pub trait BlobSource: Sync {
    /// Returns `None` if the blob is lost. It must not wait for the ledger, which may wait for the archive.
    fn load_blob(&self, hash: Hash) -> BoxFuture<'_, Result<Option<Bytes>, String>>;
}

/// One node's view of the attached archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveStatus {
    pub location: Location,
    /// Whether the archive has every applied entry.
    pub is_current: bool,
    /// Why this node's last request failed.
    pub error: Option<String>,
    /// Whether `error` says only that the requests are slow. None has failed then.
    pub is_slow: bool,
}

#[derive(Default)]
struct Progress {
    /// When the first of the requests began that have not succeeded since.
    attempted_at: Option<Instant>,
    error: Option<ArchiveError>,
    archived_index: u64,
    slow_request_times: Vec<Instant>,
}

/// The archive's tasks during one term of this node.
pub(super) struct Leadership<'a> {
    pub node: &'a Node,
    pub session: &'a Session,
    pub blob_source: &'a dyn BlobSource,
    progress: Mutex<Progress>,
}

impl Leadership<'_> {
    fn update_progress<T>(&self, update: impl FnOnce(&mut Progress) -> T) -> T {
        update(&mut self.progress.lock().expect("no holder panics"))
    }

    pub fn get_committed_index(&self) -> u64 {
        self.session.raft.metrics().borrow_watched().local_committed.map_or(0, |log_id| log_id.index)
    }

    pub fn compute_committed_state(&self, applied: ArchiveState) -> ArchiveState {
        let entries = self.session.storage.log.list_entries(applied.get_index() + 1..=self.get_committed_index());
        applied.with_entries(&entries)
    }

    /// Whether the archive has entries that the committed log after `applied` lacks.
    pub fn is_contradicted_by(&self, Head { state: archived, .. }: &Head, applied: ArchiveState) -> bool {
        let (committed, log_id) = (self.compute_committed_state(applied), archived.position.log_id);
        let entries = self.session.storage.log.list_entries(log_id.index..=log_id.index);
        log_id.index > committed.get_index()
            || archived.changed_index > committed.changed_index
            || entries.iter().any(|entry| entry.log_id != log_id)
    }

    pub fn record_attempt(&self) {
        self.update_progress(|progress| _ = progress.attempted_at.get_or_insert_with(Instant::now));
    }

    /// Returns whether the previous attempt had failed too.
    pub fn record_failure(&self, error: ArchiveError) -> bool {
        self.node.set_archive_error(Some(&error));
        self.update_progress(|progress| progress.error.replace(error)).is_some()
    }

    /// Reports a write in progress as slow, unless the store has failed a request since the last progress. Otherwise
    /// writes that keep timing out would appear merely slow.
    pub fn record_delay(&self) {
        let has_failed_request = self.update_progress(|progress| match &progress.error {
            Some(ArchiveError::Store(error)) => !matches!(error, pessimist_archive::Error::AlreadyExists(_)),
            _ => false,
        });
        if !has_failed_request {
            self.record_failure(ArchiveError::Slow);
        }
    }

    pub async fn time_request(
        &self,
        is_write: bool,
        request: impl Future<Output = ArchiveResult<()>>,
    ) -> ArchiveResult<()> {
        let start = Instant::now();
        request.await?;
        self.update_progress(|progress| {
            if start.elapsed() > SLOW_REQUEST {
                progress.slow_request_times.push(start);
            } else if is_write {
                progress.slow_request_times.clear();
            }
        });
        Ok(())
    }

    pub fn record_progress(&self, head: &Head) {
        let error = self.update_progress(|progress| {
            progress.slow_request_times.retain(|time| time.elapsed() < SLOW_REQUEST_LIFETIME);
            let is_slow = progress.slow_request_times.len() >= MAX_SLOW_REQUESTS;
            (progress.error, progress.archived_index) = (is_slow.then_some(ArchiveError::Slow), head.state.get_index());
            progress.attempted_at = progress.attempted_at.filter(|_| is_slow);
            progress.error.clone()
        });
        self.node.set_archive_error(error.as_ref());
        self.release_state(&head.state);
    }

    pub fn release_state(&self, state: &ArchiveState) {
        if self.session.storage.get_gate().release_position(state.position) {
            let raft = self.session.raft.clone();
            // An error means that Raft has stopped.
            tokio::spawn(async move { raft.trigger().heartbeat().await });
        }
    }

    async fn repeat_writer(&self) -> Infallible {
        loop {
            self.record_attempt();
            let Err(error) = self.write_archive().await;
            if error == ArchiveError::Diverged {
                self.node.divergence.notify_one();
            }
            let is_repeated = self.record_failure(error.clone());
            if error == ArchiveError::Sealed {
                self.wait_until_unsealed().await;
            }
            // The previous leader's last segment can arrive late, which needs no delay.
            if is_repeated {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    fn get_applied_state(&self) -> ArchiveState {
        self.session.storage.get_gate().get_applied().expect("an archive is attached")
    }

    /// Returns `None` if the archive has no head, or cannot be read.
    async fn read_head(&self) -> Option<Head> {
        let epoch = self.session.storage.identity.cluster.epoch;
        History::open_epoch(&self.get_applied_state().attachment, epoch).await.ok()?.list_segments().await.ok()?.head
    }

    /// `pessimist recover --abandon` removes a seal. It records no failure, which would suspend the sealed archive.
    async fn wait_until_unsealed(&self) {
        while self.read_head().await.is_none_or(|head| head.is_sealed) {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Old disks or memory can be from a suspension that has ended since, and must then answer no read.
    async fn compare_periodically(&self) -> Infallible {
        loop {
            let started_at_ms = get_system_time_ms();
            let head = match self.compute_committed_state(self.get_applied_state()).mode {
                Mode::Suspended => timeout(COMPARISON_TIMEOUT, self.read_head()).await.ok().flatten(),
                _ => None,
            };
            if head.is_none_or(|head| !self.is_contradicted_by(&head, self.get_applied_state())) {
                self.session.storage.get_gate().record_comparison(started_at_ms);
            }
            sleep(2 * RETRY_DELAY).await;
        }
    }

    async fn control_mode(&self) -> Infallible {
        loop {
            let applied = self.get_applied_state();
            let committed = self.compute_committed_state(applied.clone());
            if !committed.mode.is_gated() {
                self.release_state(&committed);
            }
            let uncommitted = self.session.storage.log.list_entries(committed.get_index() + 1..=u64::MAX);
            let (latest, cluster_id) =
                (committed.clone().with_entries(&uncommitted), self.session.storage.identity.cluster.id);
            let command = if latest.cluster_id != cluster_id {
                Some(ArchiveCommand::Establish { cluster_id })
            } else {
                let changed_index = committed.changed_index;
                let mode = self.choose_mode(&applied, &committed).filter(|_| latest.changed_index == changed_index);
                mode.inspect(|mode| tracing::info!(?mode, "changing the archive's mode"))
                    .map(|mode| ArchiveCommand::SetMode { changed_index, mode })
            };
            if let Some(command) = command {
                // The next step repeats a change that fails.
                self.propose_change(command).await.ok();
            }
            sleep(STEP_INTERVAL).await;
        }
    }

    /// Appends `command` to the log, after the command that tells the ledger of the outage's beginning or end.
    async fn propose_change(&self, command: ArchiveCommand) -> ArchiveResult<()> {
        let outage_command = match command {
            // The applied state is archived, since the gate has held back every later entry.
            ArchiveCommand::SetMode { mode: Mode::Suspended, .. } => {
                let view = self.session.storage.state_machine.create_view()?;
                Some(RecoveryCommand::BeginArchiveOutage(view.summarize_archived_state()?))
            }
            ArchiveCommand::SetMode { mode: Mode::Active | Mode::Detached, .. } => {
                Some(RecoveryCommand::EndArchiveOutage)
            }
            _ => None,
        };
        let outage_proposal = outage_command.map(|command| Proposal {
            origin_index: self.get_committed_index(),
            nonce: rand::random(),
            command: pessimist_ledger::encode_value(&Command::Recovery(command)).into(),
        });
        for proposal in outage_proposal.into_iter().chain([command.to_proposal()]) {
            let result = self.session.raft.client_write_ff(proposal, None).await;
            result.map_err(|error| ArchiveError::Other(error.to_string()))?;
        }
        Ok(())
    }

    fn choose_mode(&self, applied: &ArchiveState, committed: &ArchiveState) -> Option<Mode> {
        let (has_failed, is_working, archived_index) = self.update_progress(|progress| {
            let is_overdue = progress.attempted_at.is_some_and(|start| start.elapsed() >= SUSPENSION_DELAY);
            // A cluster that the archive contradicts must not continue without it.
            let has_failed = !matches!(progress.error, None | Some(ArchiveError::Sealed | ArchiveError::Diverged));
            (is_overdue && has_failed, progress.error.is_none() && progress.archived_index > 0, progress.archived_index)
        });
        let may_continue_alone = |index| has_failed && self.have_all_voters_stored(applied, index);
        let is_archived = is_working && archived_index >= committed.changed_index;
        match committed.mode {
            // A `Suspending` entry forbids rebuilds, so it is not proposed while a voter is known to be unreachable.
            Mode::Active if may_continue_alone(committed.get_index()) => Some(Mode::Suspending),
            Mode::Suspending if may_continue_alone(committed.changed_index) => Some(Mode::Suspended),
            Mode::Detaching if is_archived || may_continue_alone(committed.changed_index) => Some(Mode::Detached),
            Mode::Suspending | Mode::Suspended if is_archived => Some(Mode::Active),
            _ => None,
        }
    }

    /// Whether the entry at `index` is on every node that could vote in a cluster which is rebuilt from the archive.
    ///
    /// A voter that has lost its disk cannot rejoin before an entry is applied. It counts as one of the f bad disks.
    fn have_all_voters_stored(&self, applied: &ArchiveState, index: u64) -> bool {
        let (storage, metrics) = (&self.session.storage, self.session.get_metrics());
        let Ok(meta) = storage.state_machine.create_view().and_then(|view| view.get_applied_state()) else {
            return false;
        };
        let memberships =
            storage.log.list_memberships(applied.get_index() + 1).into_iter().chain([meta.last_membership]);
        let voter_ids: BTreeSet<_> =
            memberships.flat_map(|membership| Vec::from_iter(membership.voter_ids())).collect();
        let replication = metrics.replication.unwrap_or_default();
        let has_stored = |id| replication.get(id).copied().flatten().is_some_and(|log_id| log_id.index >= index);
        let contact = &self.node.contact;
        let is_witness = |id| has_stored(id) && (*id == metrics.id || contact.is_answering(*id));
        is_established(storage)
            && !contact.has_other_cluster()
            && voter_ids.iter().all(|id| is_witness(id) || contact.has_lost_disk(*id))
    }
}

impl Node {
    fn set_archive_error(&self, error: Option<&ArchiveError>) {
        if std::mem::replace(&mut *self.archive_error.lock().expect("no holder panics"), error.cloned()).is_none()
            && let Some(error) = error
        {
            tracing::warn!(%error, "cannot use the archive");
        }
    }

    pub(super) fn record_archive_result<T>(&self, result: ArchiveResult<T>) -> Option<T> {
        self.set_archive_error(result.as_ref().err());
        result.ok()
    }
}

fn find_attached_state(session: &Session) -> Option<ArchiveState> {
    session.storage.get_gate().get_applied().filter(|state| state.mode != Mode::Detached)
}

/// Returns the vote of a leader that has committed an entry, and whose committed log thus covers the archive.
fn find_leader_vote(metrics: &openraft::RaftMetrics<TypeConfig>) -> Option<crate::types::Vote> {
    let has_committed = metrics.local_committed.is_some_and(|log_id| log_id.leader_id == *metrics.vote.leader_id());
    (metrics.state.is_leader() && has_committed).then_some(metrics.vote)
}

/// Shows a missing mount or missing credentials before this node becomes the leader.
async fn check_access(node: &Node, session: &Session, attachment: &Attachment) -> Infallible {
    loop {
        let read_key = async {
            let store = Store::open_location(&attachment.location).await?;
            Ok(store.open_directory(&attachment.name).read_object(KEY_OBJECT).await?)
        };
        let result = read_key.await;
        // Without a leader, the error of a rebuild matters more.
        let is_accessible = !session.is_isolated(node) && node.record_archive_result(result).is_some();
        sleep(if is_accessible { ACCESS_CHECK_INTERVAL } else { RETRY_DELAY }).await;
    }
}

async fn serve_session(node: &Node, session: &Session, blob_source: &dyn BlobSource) -> Infallible {
    let mut metrics = session.raft.metrics();
    let find_attachment = || find_attached_state(session).map(|state| state.attachment);
    loop {
        let (vote, attachment) = (find_leader_vote(&metrics.borrow_watched()), find_attachment());
        let leadership = Leadership { node, session, blob_source, progress: Mutex::default() };
        let run_tasks = async {
            match &attachment {
                Some(_) if vote.is_some() => {
                    tokio::join!(
                        leadership.repeat_writer(),
                        leadership.control_mode(),
                        leadership.compare_periodically()
                    )
                    .0
                }
                Some(attachment) => check_access(node, session, attachment).await,
                None => std::future::pending().await,
            }
        };
        let change = metrics.wait_until(|metrics| find_leader_vote(metrics) != vote || find_attachment() != attachment);
        tokio::select! {
            biased;
            // If Raft has stopped, the gate closes next.
            result = change => if result.is_err() { std::future::pending().await },
            never = run_tasks => match never {},
        }
    }
}

impl Consensus {
    /// Writes the archive while this node leads. With an archive, nothing is applied unless this runs.
    ///
    /// It runs on the caller's runtime, so that large transfers cannot delay a heartbeat.
    pub async fn maintain_archive(&self, blob_source: &dyn BlobSource) -> Infallible {
        let mut status = self.watch_status();
        loop {
            if let Ok(session) = self.node.get_session() {
                tokio::select! {
                    biased;
                    () = session.storage.get_gate().wait_until_closed() => {}
                    never = serve_session(&self.node, &session, blob_source) => match never {},
                }
            }
            timeout(STEP_INTERVAL, status.changed()).await.ok();
        }
    }

    fn find_archive_state(&self) -> Option<ArchiveState> {
        self.node.find_storage()?.get_gate().get_applied()
    }

    pub fn get_archive_status(&self) -> Option<ArchiveStatus> {
        let state = self.find_archive_state().filter(|state| state.mode != Mode::Detached)?;
        let error = self.node.archive_error.lock().expect("no holder panics").clone();
        let (is_slow, error) = (error == Some(ArchiveError::Slow), error.map(|error| error.to_string()));
        Some(ArchiveStatus { location: state.attachment.location, is_current: state.mode.is_gated(), error, is_slow })
    }

    /// Returns `None` if no archive is attached, or it has no valid copy.
    pub async fn read_archived_blob(&self, hash: Hash) -> Result<Option<Bytes>, Error> {
        let Some(state) = self.find_archive_state().filter(|state| state.mode != Mode::Detached) else {
            return Ok(None);
        };
        let read_blob =
            async { History::open_epoch(&state.attachment, self.get_status().epoch).await?.read_blob(hash).await };
        read_blob.await.map_err(|error| Error::Unavailable(format!("cannot read the archive: {error}")))
    }

    /// Attaches the archive of a new cluster's configuration. It has no effect if there ever was one.
    ///
    /// The cluster starts even if the archive does not work yet.
    pub async fn attach_first_archive(&self, location: &Location) -> Result<(), Error> {
        self.wait_for_read_barrier().await?;
        if self.find_archive_state().is_some() {
            return Ok(());
        }
        if !self.get_status().is_leader() {
            return Err(Error::from_unavailable("the leader attaches the archive"));
        }
        let attachment = Attachment::generate_for_location(location.clone());
        // The writer repeats this, and reports a failure.
        prepare_attachment(&attachment, &self.node.config.credentials).await.ok();
        self.propose_attachment(0, attachment).await
    }

    /// Returns when the attachment is committed. The leader then copies the ledger and the models.
    pub async fn attach_archive(&self, location: Location) -> Result<(), Error> {
        self.wait_for_read_barrier().await?;
        let state = self.find_archive_state();
        if state.as_ref().is_none_or(|state| state.mode == Mode::Detached) {
            let attachment = Attachment::generate_for_location(location.clone());
            let result = prepare_attachment(&attachment, &self.node.config.credentials).await;
            let name = &self.node.config.node.name;
            result.map_err(|error| Error::InvalidRequest(format!("{name} cannot use the archive: {error}")))?;
            self.propose_attachment(state.map_or(0, |state| state.changed_index), attachment).await?;
        }
        match self.get_archive_status() {
            Some(status) if status.location == location => Ok(()),
            Some(ArchiveStatus { location, .. }) => {
                Err(Error::InvalidRequest(format!("the archive {location} is attached; detach it first")))
            }
            None => Err(Error::from_unavailable("the archive was changed during the request")),
        }
    }

    async fn propose_attachment(&self, changed_index: u64, attachment: Attachment) -> Result<(), Error> {
        let lineage = self.node.get_session()?.storage.identity.cluster.id;
        self.propose_archive_command(ArchiveCommand::Attach { changed_index, lineage, attachment }).await
    }

    /// Detaches the archive. That needs either the archive or every voter.
    pub async fn detach_archive(&self) -> Result<(), Error> {
        self.wait_for_read_barrier().await?;
        while let Some(ArchiveState { changed_index, mode, .. }) = self.find_archive_state() {
            let mode = match mode {
                Mode::Detached => break,
                Mode::Suspended => {
                    self.propose_command(Command::Recovery(RecoveryCommand::EndArchiveOutage)).await?;
                    Mode::Detached
                }
                Mode::Active | Mode::Suspending => Mode::Detaching,
                Mode::Detaching => {
                    sleep(STEP_INTERVAL).await;
                    self.wait_for_read_barrier().await?;
                    continue;
                }
            };
            self.propose_archive_command(ArchiveCommand::SetMode { changed_index, mode }).await?;
        }
        Ok(())
    }

    async fn propose_archive_command(&self, command: ArchiveCommand) -> Result<(), Error> {
        let proposal = command.to_proposal();
        self.run_in_session(|node, session| async move { session.commit_proposal(&node, proposal).await.map(drop) })
            .await
    }
}

#[cfg(test)]
mod tests {
    use pessimist_ledger::BlobKind;
    use pessimist_types::Hash;

    use super::*;
    use crate::tests::cluster::TestCluster;

    #[tokio::test]
    async fn only_the_current_leader_deletes_a_merge_state_that_its_ledger_lacks() {
        let cluster = TestCluster::start_cluster(3, true).await;
        let hash = Hash::digest_bytes(b"state");
        // Returns whether the merge state remains.
        let compact_archive = async |index: usize, session: &Session| {
            let node = &cluster.get_node(index).node;
            let leadership = Leadership { node, session, blob_source: &*cluster.hook, progress: Mutex::default() };
            let history = History::open_epoch(&leadership.get_applied_state().attachment, 0).await.unwrap();
            history.write_blob(BlobKind::MergeState, hash, "state".into()).await.unwrap();
            leadership.delete_obsolete_objects(&history, 0).await.unwrap();
            history.list_blobs(BlobKind::MergeState).await.unwrap().contains(&hash)
        };
        let former_leader = cluster.sort_by_leadership().await[0];
        let session = cluster.get_node(former_leader).node.get_session().unwrap();
        let delete_state = async || {
            let leader = cluster.sort_by_leadership().await[0];
            (!compact_archive(leader, &cluster.get_node(leader).node.get_session().unwrap()).await).then_some(())
        };
        cluster.wait_until("the leader deletes the merge state", delete_state).await;

        cluster.isolate_node(former_leader);
        cluster.commit_site((former_leader + 1) % 3, "site").await;
        assert!(compact_archive(former_leader, &session).await);
    }
}
