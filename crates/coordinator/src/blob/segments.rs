//! Group commit: the small uploads that arrive together share one file and its two fsyncs.
//!
//! A segment is staged, fsynced and renamed like any blob, and never changes afterwards. So a crash or a failed fsync
//! leaves no partial segment. It holds the number of uploads, then each one's hash and size, and then their contents.
//! Numbers are 8 bytes, little-endian. The index is rebuilt from these headers at each start.
//! See journal/decisions/cluster/upload-segments.md.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use parking_lot::Mutex;
use pessimist_types::Hash;
use tempfile::NamedTempFile;
use tokio::sync::{Semaphore, oneshot};

use super::{BlobError, BlobKey, BlobStore, RoundKey};

/// The size of the largest upload that shares a segment. A larger upload has its own file, whose fsync costs little
/// beside its bytes.
pub const MAX_SEGMENT_UPLOAD_BYTES: u64 = 256 << 10;
/// The number of concurrent segment writers: one writes while the other fsyncs. More would make the batches smaller.
pub(super) const WRITER_COUNT: usize = 2;
const EXTENSION: &str = "segment";
/// The size of a count or a length in a segment's header.
const NUMBER_BYTES: u64 = size_of::<u64>() as u64;
/// The size of one upload's hash and length in a segment's header.
const ENTRY_BYTES: u64 = size_of::<Hash>() as u64 + NUMBER_BYTES;

#[derive(Clone, PartialEq)]
pub(super) struct Location {
    pub path: Arc<Path>,
    offset: u64,
    pub size_bytes: u64,
}

/// At least one small upload. All belong to one round.
type SegmentUploads = Vec<(BlobKey, Bytes)>;

struct QueuedWrite {
    uploads: SegmentUploads,
    reply: oneshot::Sender<Result<(), BlobError>>,
}

#[derive(Default)]
struct RoundIndex {
    /// A repair adds a second location, and after a restart only a read can tell which one is corrupt.
    locations: HashMap<Hash, Vec<Location>>,
    /// The number of locations in each segment. A segment without any is deleted.
    location_counts: HashMap<Arc<Path>, usize>,
}

pub(super) struct Segments {
    /// Has only segments whose contents are durable.
    rounds: Mutex<HashMap<RoundKey, RoundIndex>>,
    queue: Mutex<Vec<QueuedWrite>>,
    pub writer_slots: Arc<Semaphore>,
}

impl Default for Segments {
    fn default() -> Self {
        Self { rounds: Mutex::default(), queue: Mutex::default(), writer_slots: Semaphore::new(WRITER_COUNT).into() }
    }
}

impl Segments {
    /// `entries` are the hashes and sizes of the segment's header.
    fn add_segment(&self, round: RoundKey, path: PathBuf, entries: &[(Hash, u64)]) {
        let (path, mut offset) = (Arc::<Path>::from(path), NUMBER_BYTES + ENTRY_BYTES * entries.len() as u64);
        let mut rounds = self.rounds.lock();
        let index = rounds.entry(round).or_default();
        for &(hash, size_bytes) in entries {
            index.locations.entry(hash).or_default().push(Location { path: path.clone(), offset, size_bytes });
            offset += size_bytes;
        }
        index.location_counts.insert(path, entries.len());
    }

    /// Indexes the segments in `directory`. The uploads of an unreadable one count as missing, and are repaired.
    pub fn load_directory(&self, round: RoundKey, directory: &Path) {
        let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
        for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == EXTENSION)) {
            match read_header(&path) {
                Ok(entries) => self.add_segment(round, path, &entries),
                Err(error) => tracing::warn!(path = %path.display(), %error, "cannot read the header of a segment"),
            }
        }
    }

    pub fn list_locations(&self, key: BlobKey) -> Vec<Location> {
        let rounds = self.rounds.lock();
        key.round.and_then(|round| rounds.get(&round)?.locations.get(&key.hash).cloned()).unwrap_or_default()
    }

    /// Forgets `location`, and deletes its segment if that has no other.
    pub fn remove_location(&self, key: BlobKey, location: &Location) -> io::Result<()> {
        let remove_entry = |index: &mut RoundIndex| {
            let locations = index.locations.get_mut(&key.hash)?;
            locations.remove(locations.iter().position(|known| known == location)?);
            let count = index.location_counts.get_mut(&location.path)?;
            *count -= 1;
            Some(*count)
        };
        let remaining_count = key.round.and_then(|round| remove_entry(self.rounds.lock().get_mut(&round)?));
        if remaining_count == Some(0) { super::sweep::remove_if_present(&location.path) } else { Ok(()) }
    }

    pub fn remove_round(&self, round: RoundKey) {
        self.rounds.lock().remove(&round);
    }
}

/// A damaged header needs no checksum, since it yields only locations whose bytes lack the hash.
fn read_header(path: &Path) -> io::Result<Vec<(Hash, u64)>> {
    fn read_array<const LENGTH: usize>(reader: &mut impl Read) -> io::Result<[u8; LENGTH]> {
        let mut bytes = [0; LENGTH];
        reader.read_exact(&mut bytes).map(|()| bytes)
    }
    let mut reader = BufReader::new(File::open(path)?);
    let entry_count = u64::from_le_bytes(read_array(&mut reader)?);
    let read_entry = |_| match (read_array(&mut reader)?, u64::from_le_bytes(read_array(&mut reader)?)) {
        (hash, size_bytes @ ..=MAX_SEGMENT_UPLOAD_BYTES) => Ok((Hash(hash), size_bytes)),
        (_, size_bytes) => Err(io::Error::other(format!("an entry has {size_bytes} bytes"))),
    };
    (0..entry_count).map(read_entry).collect()
}

fn encode_header(uploads: &[(BlobKey, Bytes)]) -> Vec<u8> {
    let mut header = (uploads.len() as u64).to_le_bytes().to_vec();
    for (key, bytes) in uploads {
        header.extend(key.hash.0.into_iter().chain((bytes.len() as u64).to_le_bytes()));
    }
    header
}

impl BlobStore {
    /// Returns once `uploads`, whose hashes the caller has verified, are durable in a segment.
    pub async fn append_to_segment(&self, uploads: SegmentUploads) -> Result<(), BlobError> {
        let (segments, (reply, mut receiver), key) = (&self.0.segments, oneshot::channel(), uploads[0].0);
        {
            let mut queue = segments.queue.lock();
            // While the disk hangs, other nodes take the copies, and the callers here are cancelled.
            queue.retain(|write| !write.reply.is_closed());
            queue.push(QueuedWrite { uploads, reply });
        }
        let result = tokio::select! {
            biased;
            result = &mut receiver => result,
            slot = segments.writer_slots.clone().acquire_owned() => {
                let batch: Vec<_> = segments.queue.lock().extract_if(.., |write| write.uploads[0].0.round == key.round).collect();
                if !batch.is_empty() {
                    // The task outlives this caller, since it also writes for others.
                    let store = self.clone();
                    tokio::spawn(async move {
                        store.commit_batch(batch).await;
                        drop(slot);
                    });
                } else {
                    drop(slot);
                }
                receiver.await
            }
        };
        result.map_err(io::Error::other)?
    }

    async fn commit_batch(&self, batch: Vec<QueuedWrite>) {
        let (uploads, replies): (Vec<_>, Vec<_>) = batch.into_iter().map(|write| (write.uploads, write.reply)).unzip();
        let store = self.clone();
        let result = self.run_file_operation(move || store.write_segment(&uploads.concat())).await;
        for reply in replies {
            let own_result = result.as_ref().copied().map_err(|error| match error {
                BlobError::Io(cause) => BlobError::Io(io::Error::new(cause.kind(), cause.to_string())),
                _ => BlobError::DiskFull,
            });
            reply.send(own_result).ok();
        }
    }

    /// `uploads` belong to one round.
    fn write_segment(&self, uploads: &[(BlobKey, Bytes)]) -> Result<(), BlobError> {
        let (first_key, _) = uploads[0];
        let entries: Vec<_> = uploads.iter().map(|(key, bytes)| (key.hash, bytes.len() as u64)).collect();
        let size_bytes = entries.iter().map(|(_, size_bytes)| size_bytes).sum();
        self.reserve_space(first_key, size_bytes)?;
        let result = NamedTempFile::new_in(&self.0.staging_directory).and_then(|mut file| {
            file.write_all(&encode_header(uploads))?;
            uploads.iter().try_for_each(|(_, bytes)| file.write_all(bytes)).map(|()| file)
        });
        self.0.unwritten_bytes.fetch_sub(size_bytes, Ordering::Release);
        // A random name is never used again, so a deletion cannot remove a later segment.
        let path = self.get_directory(first_key).join(format!("{}.{EXTENSION}", Hash(rand::random())));
        self.install_file(first_key, result?, &path)?;
        self.0.segments.add_segment(first_key.round.expect("the key is an upload's"), path, &entries);
        Ok(())
    }

    pub fn has_segment_location(&self, key: BlobKey) -> bool {
        !self.0.segments.list_locations(key).is_empty()
    }

    /// Returns the upload `key` if a segment has a valid copy. It blocks.
    pub fn read_from_segment(&self, key: BlobKey) -> Option<Vec<u8>> {
        self.0.segments.list_locations(key).iter().find_map(|location| {
            let mut bytes = vec![0; location.size_bytes as usize];
            self.read_location(key, location, &mut bytes).ok().map(|()| bytes)
        })
    }

    /// Fills `buffer` with the upload `key`. A corrupt location is forgotten, so that repair sees it as missing.
    pub(super) fn read_location(&self, key: BlobKey, location: &Location, buffer: &mut [u8]) -> Result<(), BlobError> {
        match File::open(&location.path).and_then(|file| file.read_exact_at(buffer, location.offset)) {
            Ok(()) if Hash::digest_bytes(buffer) == key.hash => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error.into()),
            _ => {
                tracing::warn!(hash = %key.hash, "discarding a corrupt upload");
                self.0.segments.remove_location(key, location)?;
                self.0.corrupt_count.fetch_add(1, Ordering::Release);
            }
        }
        Err(BlobError::NotFound(key.hash))
    }
}
