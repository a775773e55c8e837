//! The replicas, their copies of the ledger, their blob stores and the calls that they serve.
//!
//! Raft is reduced to its contract: one log, which grows only while a majority is reachable and has a leader.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use pessimist_ledger::{
    Blob, BlobKind, Command, CommandError, MemoryStore, Node, NodeId, NodeRole, Queries, Response, SiteActivity,
    SiteStatus, StoreResult, UploadHeader, apply_command, decode_value, encode_value,
};
use pessimist_protocol::wire::{PollRequest, SiteView};
use pessimist_types::{Hash, SiteId, Upload};

use crate::history::History;
use crate::storage::ReplicaStorage;
use crate::world::{PlantedBug, World};

#[derive(Default)]
pub struct Replica {
    pub id: NodeId,
    pub store: MemoryStore,
    pub applied_count: usize,
    /// If present, it has the same entries as `store`, which it replaces after each crash.
    pub storage: Option<ReplicaStorage>,
    /// With the round, for an upload.
    pub blobs: BTreeMap<Hash, Option<u64>>,
    pub is_crashed: bool,
    /// Paused or cut off. Its driver keeps running on an outdated ledger.
    pub is_isolated: bool,
    /// When the disk was wiped or rolled back, until repair has made up for it.
    pub damaged_at_ms: Option<u64>,
    pub clock_skew_ms: i64,
}

impl Replica {
    pub fn is_reachable(&self) -> bool {
        !self.is_crashed && !self.is_isolated
    }
}

#[derive(Default)]
pub struct Cluster {
    pub log: Vec<Vec<u8>>,
    /// The state after the whole log.
    pub ledger: MemoryStore,
    pub replicas: Vec<Replica>,
    pub leader: Option<usize>,
    /// The heartbeats that the leader has received.
    pub activity: BTreeMap<SiteId, SiteActivity>,
    /// A version that `PlantedBug::EarlyAnnouncement` exposes.
    pub uncommitted_version: Option<(u64, Hash)>,
    registry: BTreeSet<SiteId>,
}

impl Cluster {
    pub fn new(replica_count: usize) -> Self {
        let replicas = (1..=replica_count as NodeId).map(|id| Replica { id, ..Replica::default() }).collect();
        Self { replicas, ..Self::default() }
    }

    pub fn count_majority(&self) -> usize {
        self.replicas.len() / 2 + 1
    }

    pub fn list_reachable(&self) -> Vec<usize> {
        (0..self.replicas.len()).filter(|&index| self.replicas[index].is_reachable()).collect()
    }

    pub fn has_leader(&self) -> bool {
        self.leader.is_some_and(|leader| self.replicas[leader].is_reachable())
            && self.replicas.iter().filter(|replica| replica.is_reachable()).count() >= self.count_majority()
    }

    pub fn create_membership(&self) -> Command {
        let create_node = |(index, replica): (usize, &Replica)| Node {
            id: replica.id,
            name: format!("replica-{index}"),
            address: String::new(),
            role: NodeRole::Voter,
        };
        Command::SetReplicas { replicas: self.replicas.iter().enumerate().map(create_node).collect() }
    }

    pub fn append_command(&mut self, command: &Command, history: &mut History) -> Option<Response> {
        if !self.has_leader() {
            return None;
        }
        self.log.push(encode_value(command));
        let response = apply_command(&mut self.ledger, command.clone()).expect("the ledger is consistent");
        match (command, &response) {
            (Command::RegisterSites { sites }, _) => self.registry.extend(sites.iter().cloned()),
            (Command::SetSiteStatus { site, status: SiteStatus::Active }, Response::Site(_)) => {
                _ = self.registry.insert(site.clone())
            }
            (Command::SetSiteStatus { site, .. }, Response::Site(_)) => _ = self.registry.remove(site),
            (Command::OpenRound { round, .. }, Response::Round(_)) => {
                _ = history.active_sites.entry(*round).or_insert(self.registry.clone())
            }
            _ => {}
        }
        Some(response)
    }

    /// Brings a replica's ledger up to date. Returns `None` if it cannot reach a leader.
    pub fn pass_read_barrier(&mut self, index: usize) -> Option<()> {
        if !self.has_leader() || !self.replicas[index].is_reachable() {
            return None;
        }
        let replica = &mut self.replicas[index];
        for entry in &self.log[replica.applied_count..] {
            apply_command(&mut replica.store, decode_value(entry).expect("the log is intact"))
                .expect("the ledger is consistent");
        }
        replica.applied_count = self.log.len();
        replica.storage.iter_mut().for_each(|storage| storage.store_log(&self.log));
        Some(())
    }

    pub fn list_holders(&self, hash: Hash) -> Vec<usize> {
        (0..self.replicas.len()).filter(|&index| self.replicas[index].blobs.contains_key(&hash)).collect()
    }

    pub fn is_blob_available(&self, hash: Hash) -> bool {
        self.replicas.iter().any(|replica| replica.is_reachable() && replica.blobs.contains_key(&hash))
    }

    pub fn list_live_blobs(&self) -> Vec<(Blob, Option<u64>)> {
        let list_blobs = || -> StoreResult<_> {
            let mut blobs = Vec::new();
            for receipt in self.ledger.list_pending_uploads()? {
                blobs.extend(self.ledger.get_blob(receipt.hash)?.map(|blob| (blob, Some(receipt.round))));
            }
            blobs.extend(
                self.ledger.list_blobs(BlobKind::Model, None, usize::MAX)?.into_iter().map(|blob| (blob, None)),
            );
            Ok(blobs)
        };
        list_blobs().expect("the ledger is consistent")
    }
}

impl World {
    /// Reads a replica's ledger as it is, which may be outdated.
    pub fn read_ledger<T>(&self, replica: usize, query: impl FnOnce(&MemoryStore) -> StoreResult<T>) -> T {
        query(&self.cluster.borrow().replicas[replica].store).expect("the ledger is consistent")
    }

    /// Serves a linearizable read from any replica.
    pub async fn query_cluster<T>(&self, query: impl FnOnce(&MemoryStore) -> StoreResult<T>) -> Option<T> {
        let replica = self.draw_replica();
        self.deliver_message(replica).await?;
        self.cluster.borrow_mut().pass_read_barrier(replica)?;
        Some(self.read_ledger(replica, query))
    }

    pub fn draw_replica(&self) -> usize {
        let replica_count = self.cluster.borrow().replicas.len();
        self.draw_index(replica_count)
    }

    /// Stores a blob on `replica` and on as many others as make a majority, if they are reachable.
    pub fn store_blob(&self, replica: usize, hash: Hash, round: Option<u64>) -> Blob {
        let mut cluster = self.cluster.borrow_mut();
        let mut targets = cluster.list_reachable();
        targets.sort_by_key(|&index| (index + cluster.replicas.len() - replica) % cluster.replicas.len());
        targets.truncate(cluster.count_majority());
        for &index in targets.iter().filter(|&&index| index == replica || !self.has_bug(PlantedBug::FalseHolders)) {
            cluster.replicas[index].blobs.insert(hash, round);
        }
        Blob { hash, size_bytes: 1, holders: targets.iter().map(|&index| cluster.replicas[index].id).collect() }
    }

    /// Returns `None` if the site should retry, and otherwise the final reply.
    pub async fn send_upload(
        self: &Rc<Self>,
        header: &UploadHeader,
        hash: Hash,
    ) -> Option<Result<Upload, CommandError>> {
        let replica = self.draw_replica();
        self.deliver_message(replica).await?;
        let blob = self.store_blob(replica, hash, Some(header.round));
        let command = Command::RecordUpload {
            header: header.clone(),
            blob,
            defect: None,
            now_ms: self.get_wall_clock_ms(replica),
        };
        let response = match self.propose_command(replica, command.clone()).await {
            None if self.has_bug(PlantedBug::EarlyAcknowledgement) => {
                apply_command(&mut self.cluster.borrow().ledger.clone(), command).ok()?
            }
            response => response?,
        };
        match response {
            Response::Upload(upload) => Some(Ok(upload)),
            Response::Error(CommandError::TooFewCopies { .. }) => None,
            Response::Error(error) => Some(Err(error)),
            response => unreachable!("an upload got the response {response:?}"),
        }
    }

    /// Serves a site's long poll, which is also its heartbeat.
    pub async fn poll_cluster(&self, site: &SiteId, request: &PollRequest) -> Option<SiteView> {
        let replica = self.draw_replica();
        self.deliver_message(replica).await?;
        let leader = self.cluster.borrow().leader?;
        let activity = SiteActivity { seen_at_ms: self.get_wall_clock_ms(leader), progress: request.progress };
        self.cluster.borrow_mut().activity.insert(site.clone(), activity);

        let end_ms = self.scheduler.get_now_ms() + request.wait_ms;
        let mut view = loop {
            if !self.has_bug(PlantedBug::StaleRead) || !self.draw_fault() {
                self.cluster.borrow_mut().pass_read_barrier(replica)?;
            }
            let view = self.read_ledger(replica, |store| create_view(store, site))?;
            let remaining_ms = end_ms.saturating_sub(self.scheduler.get_now_ms());
            if remaining_ms == 0 || request.revision.as_ref() != Some(&view.revision) {
                break view;
            }
            self.view_changed.wait_with_timeout(&self.scheduler, remaining_ms).await;
        };
        if let Some((version, hash)) =
            self.cluster.borrow().uncommitted_version.filter(|(version, _)| Some(*version) > view.latest_version)
        {
            (view.latest_version, view.latest_hash) = (Some(version), Some(hash));
        }
        self.deliver_message(replica).await?;
        Some(view)
    }

    /// Restores the copies of live blobs and deletes the uploads of settled rounds, forever.
    pub async fn maintain_blobs(self: Rc<Self>) {
        loop {
            self.scheduler.sleep_for(self.draw_number(1000..=5000)).await;
            let replica_count = self.cluster.borrow().replicas.len();
            (0..replica_count).for_each(|replica| self.sweep_uploads(replica));
            let live_blobs = self.cluster.borrow().list_live_blobs();
            let mut is_repaired = true;
            for (blob, round) in live_blobs {
                is_repaired &= self.repair_blob(blob, round);
            }
            let now_ms = self.scheduler.get_now_ms();
            for replica in &mut self.cluster.borrow_mut().replicas {
                // The delay covers the commands in flight that name copies from before the damage.
                replica.damaged_at_ms.take_if(|damaged_at_ms| is_repaired && now_ms > *damaged_at_ms + 30_000);
            }
        }
    }

    fn sweep_uploads(&self, replica: usize) {
        let Replica { store, blobs, .. } = &mut self.cluster.borrow_mut().replicas[replica];
        let is_settled = |round| match self.has_bug(PlantedBug::EarlySweep) {
            true => store.get_state().map(|state| round < state.last_round),
            false => store.is_round_settled(round),
        };
        blobs.retain(|_, round| round.is_none_or(|round| !is_settled(round).expect("the ledger is consistent")));
    }

    /// Returns whether the blob has its copies afterwards. Like the real repair, it trusts the ledger's list of holders
    /// except for damaged replicas.
    fn repair_blob(&self, blob: Blob, round: Option<u64>) -> bool {
        let cluster = self.cluster.borrow();
        let is_trusted = |replica: &&Replica| {
            blob.holders.contains(&replica.id)
                && (replica.damaged_at_ms.is_none() || replica.blobs.contains_key(&blob.hash))
        };
        let trusted: Vec<NodeId> = cluster.replicas.iter().filter(is_trusted).map(|replica| replica.id).collect();
        if trusted.len() >= cluster.count_majority() && trusted.len() == blob.holders.len() {
            return true;
        }
        let Some(source) =
            cluster.list_holders(blob.hash).into_iter().find(|&index| cluster.replicas[index].is_reachable())
        else {
            return false;
        };
        drop(cluster);
        let added = self.store_blob(source, blob.hash, round).holders;
        let removed = blob.holders.into_iter().filter(|id| !trusted.contains(id) && !added.contains(id)).collect();
        self.commit_command(&Command::UpdateHolders { hash: blob.hash, added, removed }).is_some()
    }
}

fn create_view(store: &MemoryStore, site: &SiteId) -> StoreResult<Option<SiteView>> {
    let state = store.get_state()?;
    let Some(site_status) = store.get_site(site)?.map(|site| site.status) else { return Ok(None) };
    let latest_manifest = state.latest_version.map(|version| store.get_manifest_bytes(version)).transpose()?.flatten();
    Ok(Some(SiteView {
        undone_releases: Vec::new(),
        revision: SiteView::compute_revision(&state, site_status),
        epoch: state.epoch,
        is_restoring: state.restore.is_some(),
        site_status,
        active_run: state.active_run,
        round: state.active_round.map(|round| store.get_round(round)).transpose()?.flatten(),
        latest_version: state.latest_version,
        latest_hash: latest_manifest.as_deref().map(Hash::digest_bytes),
        release: store.get_release()?,
        is_release_withheld: store.is_release_withheld()?,
        active_task: None,
        proposed_tasks: Vec::new(),
        last_upload: store.list_site_uploads(site, None, 1)?.pop(),
        withdrawal: store.get_withdrawal()?,
        ..SiteView::default()
    }))
}
