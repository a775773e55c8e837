//! Reads an archive with the root's key, for a recovery.

use std::collections::BTreeSet;
use std::path::Path;

use bytes::Bytes;
use pessimist_archive::{Error as StoreError, Key, Location, Store};
use pessimist_protocol::pki::BackupKey;
use pessimist_protocol::runtime::run_blocking;
use pessimist_types::Hash;

use super::history::{CLUSTER_ID_OBJECT, EPOCH_PREFIX, Head, History, KEY_OBJECT, Segment};
use super::state::{Attachment, Mode};
use super::{ArchiveError, ArchiveResult};
use crate::LedgerView;

/// One history at a location.
pub struct ArchiveSource {
    pub cluster_id: String,
    /// The highest epoch that has written to the location.
    pub last_epoch: u64,
    location: Location,
    history: History,
    head: Head,
    /// One history of each other attachment. It can have models that this one omits.
    other_histories: Vec<History>,
}

impl ArchiveSource {
    /// Opens the most recent history among the epochs for which `is_eligible` holds, if there is one.
    pub async fn open_location(
        location: &Location,
        backup_key: &BackupKey,
        is_eligible: impl Fn(u64) -> bool,
    ) -> ArchiveResult<Option<Self>> {
        let store = Store::open_location(location).await?;
        let cluster_id = match store.read_object(CLUSTER_ID_OBJECT).await {
            Err(StoreError::NotFound(_)) => return Err(ArchiveError::Other("no cluster has written to it".into())),
            result => String::from_utf8_lossy(&result?).into_owned(),
        };
        let (mut histories, mut failures, mut last_epoch) = (Vec::new(), Vec::new(), 0);
        for name in store.list_directories().await? {
            let directory = store.open_directory(&name);
            let epochs = list_epochs(&directory).await?;
            let Some(&epoch) = epochs.last() else { continue };
            last_epoch = last_epoch.max(epoch);
            let epochs = Vec::from_iter(epochs.into_iter().rev().filter(|&epoch| is_eligible(epoch)));
            match open_attachment(location, &name, &directory, backup_key, &epochs).await {
                Ok(history) => histories.extend(history),
                Err(error) => failures.extend(epochs.first().map(|&epoch| (epoch, name, error))),
            }
        }
        histories.sort_by_key(|(_, head)| (head.cluster.epoch, head.state.get_index()));
        // The name of an attachment begins with the time of its creation. Damage to a replaced one does not matter.
        let latest = histories.last().map(|(_, head)| (head.cluster.epoch, &head.state.attachment.name));
        if let Some((_, name, error)) = failures.into_iter().find(|(epoch, name, _)| Some((*epoch, name)) > latest) {
            return Err(ArchiveError::Other(format!("{name} of cluster {cluster_id}: {error}")));
        }
        let Some((history, head)) = histories.pop() else { return Ok(None) };
        let other_histories = histories.into_iter().rev().map(|(history, _)| history).collect();
        Ok(Some(Self { cluster_id, last_epoch, location: location.clone(), history, head, other_histories }))
    }

    /// Whether the cluster's nodes use the URL at which this was opened.
    pub fn is_at_attached_location(&self) -> bool {
        self.head.state.attachment.location == self.location
    }

    /// Follows `seal_history`, and tells whether the seal is at the URL that the nodes use. Otherwise this is a copy.
    /// So it is if a later epoch has written there: that seal is an earlier recovery's.
    pub async fn is_original_sealed(&self) -> bool {
        let read_head = async {
            let store = Store::open_location(&self.head.state.attachment.location).await.ok()?;
            for name in store.list_directories().await.ok()? {
                if list_epochs(&store.open_directory(&name)).await.ok()?.last() > Some(&self.last_epoch) {
                    return None;
                }
            }
            let history = History::open_epoch(&self.head.state.attachment, self.head.cluster.epoch).await.ok()?;
            history.list_segments().await.ok()?.head
        };
        self.is_at_attached_location()
            || read_head.await.is_some_and(|head| head.is_sealed && head.state == self.head.state)
    }

    /// Whether the cluster applied nothing before it was archived, as far as the archive knows.
    pub fn is_active(&self) -> bool {
        self.head.state.mode == Mode::Active
    }

    pub async fn download_ledger(&self, path: &Path) -> ArchiveResult<()> {
        let (ledger, path) = (self.history.download_ledger(&self.head, path).await?, path.to_owned());
        Ok(run_blocking(move || ledger.persist_database(&path).map(drop)).await?)
    }

    /// Returns `None` if there is no valid copy.
    pub async fn read_blob(&self, hash: Hash) -> ArchiveResult<Option<Bytes>> {
        for history in [&self.history].into_iter().chain(&self.other_histories) {
            if let Some(bytes) = history.read_blob(hash).await? {
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }

    /// Lets the cluster that wrote this history continue it. A seal has no entries.
    pub async fn remove_seal(&self) -> ArchiveResult<()> {
        if self.head.is_sealed { self.history.delete_segment(self.head.number).await } else { Ok(()) }
    }

    /// Takes the next segment, so that replicas which still run can apply nothing more.
    pub async fn seal_history(&self) -> ArchiveResult<()> {
        if self.head.is_sealed {
            return Ok(());
        }
        let head = Head { number: self.head.number + 1, is_sealed: true, ..self.head.clone() };
        match self.history.create_segment(&Segment { previous: head.state.position, head, entries: Vec::new() }).await {
            Err(ArchiveError::Store(StoreError::AlreadyExists(_))) => {
                Err(ArchiveError::Other("a running cluster still writes to it; stop all replicas".into()))
            }
            result => result,
        }
    }
}

/// Lists the epochs that have written to the attachment in `directory`.
async fn list_epochs(directory: &Store) -> ArchiveResult<BTreeSet<u64>> {
    let parse_epoch = |name: &String| name.strip_prefix(EPOCH_PREFIX)?.parse().ok();
    Ok(directory.list_directories().await?.iter().filter_map(parse_epoch).collect())
}

/// Opens the first of `epochs` that has a segment in `directory`, which is the attachment `name`.
async fn open_attachment(
    location: &Location,
    name: &str,
    directory: &Store,
    backup_key: &BackupKey,
    epochs: &[u64],
) -> ArchiveResult<Option<(History, Head)>> {
    let mut key = Key([0; 32]);
    let result = backup_key.decrypt_stream(&directory.read_object(KEY_OBJECT).await?[..], &mut key.0[..]);
    result.map_err(|error| ArchiveError::Other(format!("cannot decrypt the key: {error}")))?;
    let attachment = Attachment { location: location.clone(), name: name.into(), key };
    for &epoch in epochs {
        let history = History::open_epoch(&attachment, epoch).await?;
        let listing = history.list_segments().await?;
        if let Some(number) = listing.next_number.checked_sub(1) {
            return Ok(Some((history, listing.head.ok_or(StoreError::Damaged(format!("of segment {number}")))?)));
        }
    }
    Ok(None)
}

/// Reads a blob from the last archive that was attached to `ledger`, which is of `epoch`.
pub async fn read_attached_blob(ledger: &LedgerView, epoch: u64, hash: Hash) -> ArchiveResult<Option<Bytes>> {
    let Some(state) = ledger.get_archive_state()? else { return Ok(None) };
    History::open_epoch(&state.attachment, epoch).await?.read_blob(hash).await
}
