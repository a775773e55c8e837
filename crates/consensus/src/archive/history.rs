//! The objects of one epoch. All but the first two are encrypted with the attachment's key.
//!
//! | Path | Contents |
//! |---|---|
//! | `cluster-id.txt` | The cluster that the location belongs to |
//! | `NAME/key` | The attachment's key, encrypted for the root |
//! | `NAME/models/HASH` | A model, a task or a history file |
//! | `NAME/epoch-E/merge-states/HASH` | A merge state |
//! | `NAME/epoch-E/snapshots/N-ID-PART` | Rows of the ledger, from which segment N continues |
//! | `NAME/epoch-E/segments/N` | Log entries |

use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pessimist_archive::{Error as StoreError, Store};
use pessimist_ledger::BlobKind;
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::runtime::run_blocking;
use pessimist_types::Hash;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::sync::mpsc;

use super::state::{ArchiveState, Attachment, Position};
use super::{ArchiveError, ArchiveResult};
use crate::storage::{Fault, LedgerView, StagedLedger};
use crate::types::{Cluster, Entry, Membership, generate_id};

pub const CLUSTER_ID_OBJECT: &str = "cluster-id.txt";
pub const KEY_OBJECT: &str = "key";
pub const EPOCH_PREFIX: &str = "epoch-";
/// The number of segments that are downloaded at a time.
pub const READ_CONCURRENCY: usize = 32;
const FORMAT_VERSION: u8 = 1;
/// The size after which a snapshot continues in its next object.
const PART_BYTES: usize = 4 << 20;

type Part = Vec<(ByteBuf, ByteBuf)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Entries after the snapshot are in this segment and later ones.
    pub first_segment: u64,
    id: u64,
    part_count: u64,
    pub size_bytes: u64,
}

impl Snapshot {
    fn get_part_name(&self, part: u64) -> String {
        format!("{}-{:x}-{part}", get_segment_name(self.first_segment), self.id)
    }
}

/// The history at the end of a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    pub number: u64,
    pub cluster: Cluster,
    pub state: ArchiveState,
    pub membership: Membership,
    pub snapshot: Snapshot,
    /// The cost of reading the segments since `snapshot`, in bytes.
    pub replay_bytes: u64,
    pub is_sealed: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Segment {
    pub head: Head,
    pub previous: Position,
    pub entries: Vec<Entry>,
}

pub struct Listing {
    pub next_number: u64,
    /// Absent if there is no segment, or the last one is damaged.
    pub head: Option<Head>,
    /// Whether the head's snapshot and all segments since then exist.
    pub is_complete: bool,
}

#[derive(Clone)]
pub struct History {
    models: Store,
    merge_states: Store,
    snapshots: Store,
    segments: Store,
}

fn get_segment_name(number: u64) -> String {
    format!("{number:020}")
}

fn encode_object(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("objects have sequences of known length").into()
}

fn decode_object<T: DeserializeOwned>(bytes: &[u8]) -> ArchiveResult<T> {
    let value = bytes.strip_prefix(&[FORMAT_VERSION]).and_then(|body| postcard::from_bytes(body).ok());
    value.ok_or_else(|| ArchiveError::Other("a later release has written it; install that release".into()))
}

/// Claims the location for the cluster, stores the key for a recovery, and verifies that objects are created only once.
pub async fn prepare_attachment(attachment: &Attachment, credentials: &Credentials) -> ArchiveResult<()> {
    let create_error = |message: &str| Err(ArchiveError::Other(message.into()));
    let Some(recipient) = credentials.find_backup_recipient() else {
        return create_error("the cluster has no root to encrypt it for; run `pessimist cluster rotate-authority`");
    };
    let (store, cluster_id) = (Store::open_location(&attachment.location).await?, credentials.compute_cluster_id());
    let claim_location = || store.create_object(CLUSTER_ID_OBJECT, cluster_id.clone().into());
    match claim_location().await {
        Ok(()) | Err(StoreError::AlreadyExists(_)) => {}
        Err(StoreError::NotFound(_)) => return create_error("its bucket does not exist"),
        Err(error) => return Err(error.into()),
    }
    if store.read_object(CLUSTER_ID_OBJECT).await? != cluster_id {
        return create_error("it belongs to another cluster; choose another prefix or directory");
    }
    match claim_location().await {
        Ok(()) => return create_error("its server ignores `If-None-Match`, and so cannot create an object only once"),
        Err(StoreError::AlreadyExists(_)) => {}
        Err(error) => return Err(error.into()),
    }
    let mut key = Vec::new();
    recipient.encrypt_stream(&attachment.key.0[..], &mut key).map_err(Fault::from)?;
    Ok(store.open_directory(&attachment.name).write_object(KEY_OBJECT, key.into()).await?)
}

impl History {
    pub async fn open_epoch(attachment: &Attachment, epoch: u64) -> ArchiveResult<Self> {
        let store = Store::open_location(&attachment.location).await?;
        let store = store.open_directory(&attachment.name).with_key(attachment.key);
        let directory = store.open_directory(&format!("{EPOCH_PREFIX}{epoch}"));
        Ok(Self {
            models: store.open_directory("models"),
            merge_states: directory.open_directory("merge-states"),
            snapshots: directory.open_directory("snapshots"),
            segments: directory.open_directory("segments"),
        })
    }

    pub async fn list_segments(&self) -> ArchiveResult<Listing> {
        let numbers: Vec<u64> = self.segments.list_objects().await?.iter().flat_map(|name| name.parse()).collect();
        let Some(&number) = numbers.last() else {
            return Ok(Listing { next_number: 0, head: None, is_complete: false });
        };
        let head = match tokio::join!(self.read_segment(number), self.snapshots.list_objects()) {
            (Err(ArchiveError::Store(StoreError::Damaged(_))), _) => None,
            (segment, part_names) => Some((segment?.head, part_names?)),
        };
        let is_complete = head.as_ref().is_some_and(|(Head { snapshot, .. }, part_names)| {
            (snapshot.first_segment..number).all(|number| numbers.binary_search(&number).is_ok())
                && (0..snapshot.part_count).all(|part| part_names.contains(&snapshot.get_part_name(part)))
        });
        Ok(Listing { next_number: number + 1, head: head.map(|(head, _)| head), is_complete })
    }

    async fn read_segment(&self, number: u64) -> ArchiveResult<Segment> {
        decode_object(&self.segments.read_object(&get_segment_name(number)).await?)
    }

    pub fn read_segments(&self, numbers: Range<u64>) -> impl Stream<Item = ArchiveResult<Segment>> {
        stream::iter(numbers).map(|number| self.read_segment(number)).buffered(READ_CONCURRENCY)
    }

    /// Compaction deletes a snapshot before its segments. While it exists, a free segment number was thus never used.
    async fn require_snapshot(&self, snapshot: &Snapshot) -> ArchiveResult<()> {
        self.snapshots.has_object(&snapshot.get_part_name(0)).await?.then_some(()).ok_or(ArchiveError::Incomplete)
    }

    /// Fails if an administrator has removed that segment, or has put back objects with later numbers.
    pub async fn require_last_segment(&self, number: u64) -> ArchiveResult<()> {
        let previous_name = number.checked_sub(1).map(get_segment_name);
        let names = self.segments.list_objects_after(previous_name.as_deref()).await?;
        let last_number = names.iter().flat_map(|name| name.parse()).max();
        (last_number == Some(number)).then_some(()).ok_or(ArchiveError::Incomplete)
    }

    async fn require_segment(&self, number: u64) -> ArchiveResult<()> {
        self.segments.has_object(&get_segment_name(number)).await?.then_some(()).ok_or(ArchiveError::Incomplete)
    }

    pub async fn create_segment(&self, segment: &Segment) -> ArchiveResult<()> {
        let Head { number, snapshot, .. } = &segment.head;
        let create_object =
            async { Ok(self.segments.create_object(&get_segment_name(*number), encode_object(segment)).await?) };
        let require_previous =
            async { if *number > snapshot.first_segment { self.require_segment(number - 1).await } else { Ok(()) } };
        // The write is always awaited, so that the caller's next listing shows its result.
        let (created, previous, snapshot) =
            tokio::join!(create_object, require_previous, self.require_snapshot(snapshot));
        created.and(previous).and(snapshot)
    }

    pub async fn delete_segment(&self, number: u64) -> ArchiveResult<()> {
        Ok(self.segments.delete_objects(vec![get_segment_name(number)]).await?)
    }

    /// Succeeds if no segment follows `head`.
    pub async fn confirm_head(&self, head: &Head) -> ArchiveResult<()> {
        let name = get_segment_name(head.number + 1);
        let (has_next, result) = tokio::join!(self.segments.has_object(&name), self.require_snapshot(&head.snapshot));
        if has_next? { Err(StoreError::AlreadyExists(name).into()) } else { result }
    }

    fn get_blob_store(&self, kind: BlobKind) -> &Store {
        if kind == BlobKind::MergeState { &self.merge_states } else { &self.models }
    }

    pub async fn write_blob(&self, kind: BlobKind, hash: Hash, bytes: Bytes) -> ArchiveResult<()> {
        Ok(self.get_blob_store(kind).write_object(&hash.to_string(), bytes).await?)
    }

    /// Returns `None` if there is no valid copy.
    pub async fn read_blob(&self, hash: Hash) -> ArchiveResult<Option<Bytes>> {
        for store in [&self.models, &self.merge_states] {
            match store.read_object(&hash.to_string()).await {
                Err(StoreError::NotFound(_) | StoreError::Damaged(_)) => {}
                result => return Ok(Some(result?)),
            }
        }
        Ok(None)
    }

    pub async fn list_blobs(&self, kind: BlobKind) -> ArchiveResult<Vec<Hash>> {
        Ok(self.get_blob_store(kind).list_objects().await?.iter().flat_map(|name| name.parse()).collect())
    }

    pub async fn write_snapshot(&self, view: LedgerView, first_segment: u64) -> ArchiveResult<Snapshot> {
        let (sender, mut receiver) = mpsc::channel(1);
        let read_parts = run_blocking(move || {
            let (mut part, mut byte_count) = (Part::new(), 0);
            view.visit_chunks(|rows| {
                byte_count += rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();
                part.extend(rows.into_iter().map(|(key, value)| (key.into(), value.into())));
                byte_count < PART_BYTES || {
                    byte_count = 0;
                    sender.blocking_send(encode_object(&std::mem::take(&mut part))).is_ok()
                }
            })?;
            sender.blocking_send(encode_object(&part)).ok();
            ArchiveResult::Ok(())
        });
        let write_parts = async move {
            let mut snapshot = Snapshot { first_segment, id: generate_id(), part_count: 0, size_bytes: 0 };
            while let Some(part) = receiver.recv().await {
                snapshot.size_bytes += part.len() as u64;
                self.snapshots.write_object(&snapshot.get_part_name(snapshot.part_count), part).await?;
                snapshot.part_count += 1;
            }
            Ok(snapshot)
        };
        let (read_result, write_result) = tokio::join!(read_parts, write_parts);
        read_result.and(write_result)
    }

    /// Writes the ledger at `head` to a temporary file next to `destination`.
    pub async fn download_ledger(&self, head: &Head, destination: &Path) -> ArchiveResult<StagedLedger> {
        let (sender, mut receiver) = mpsc::channel::<Part>(1);
        let destination = destination.to_owned();
        let write_parts = run_blocking(move || {
            StagedLedger::create_file(&destination, |sink| {
                while let Some(part) = receiver.blocking_recv()
                    && sink(part.into_iter().map(|(key, value)| (key.into_vec(), value.into_vec())).collect())
                {
                }
                Ok(())
            })
        });
        let read_parts = async move {
            let read_part = |part| async move { self.snapshots.read_object(&head.snapshot.get_part_name(part)).await };
            let mut parts = stream::iter(0..head.snapshot.part_count).map(read_part).buffered(4);
            while let Some(part) = parts.try_next().await?
                && sender.send(decode_object(&part)?).await.is_ok()
            {}
            ArchiveResult::Ok(())
        };
        let (write_result, read_result) = tokio::join!(write_parts, read_parts);
        let mut ledger = read_result.and(write_result.map_err(Into::into))?;
        let segments = self.read_segments(head.snapshot.first_segment..head.number + 1);
        let mut batches = std::pin::pin!(segments.try_chunks(8 * READ_CONCURRENCY));
        let mut state = None;
        while let Some(batch) = batches.try_next().await.map_err(|error| error.1)? {
            let entries = batch.into_iter().flat_map(|segment| segment.entries).collect();
            (state, ledger) = run_blocking(move || ledger.append_entries(entries).map(|state| (state, ledger))).await?;
        }
        // A snapshot of a suspended cluster can be ahead of its segments.
        let is_valid = state.is_some_and(|state| state == head.state || state.get_index() > head.state.get_index());
        if is_valid { Ok(ledger) } else { Err(ArchiveError::Incomplete) }
    }

    /// Deletes the snapshots and segments before `first_segment`, and `merge_states`.
    pub async fn delete_objects(&self, first_segment: u64, merge_states: Vec<Hash>) -> ArchiveResult<()> {
        let first_name = get_segment_name(first_segment);
        for store in [&self.snapshots, &self.segments] {
            let mut names = store.list_objects().await?;
            names.retain(|name| *name < first_name);
            store.delete_objects(names).await?;
        }
        Ok(self.merge_states.delete_objects(merge_states.iter().map(Hash::to_string).collect()).await?)
    }
}
