//! Small uploads, which share segments.

use std::convert::Infallible;
use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, stream};
use pessimist_ledger::{decode_value, encode_value};
use pessimist_protocol::patch::create_patch;
use pessimist_types::Hash;
use tempfile::TempDir;

use super::segments::WRITER_COUNT;
use super::*;

const ROUND: RoundKey = RoundKey { task: TaskId::FIRST, number: 7 };
const UPLOAD_BYTES: usize = 100;

struct Fixture {
    directory: TempDir,
    store: BlobStore,
}

fn create_upload(index: u8) -> (BlobKey, Bytes) {
    let bytes = Bytes::from(vec![index; UPLOAD_BYTES]);
    (BlobKey::for_upload(ROUND.task, ROUND.number, Hash::digest_bytes(&bytes)), bytes)
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        Self { store: BlobStore::open_directory(directory.path(), 0).unwrap(), directory }
    }

    fn reopen_store(&mut self) {
        self.store = BlobStore::open_directory(self.directory.path(), 0).unwrap();
    }

    /// Lets all of `uploads` queue before a writer is free.
    async fn write_batch(&self, uploads: impl IntoIterator<Item = (BlobKey, Bytes)>) -> Vec<Result<(), BlobError>> {
        let slots = self.store.0.segments.writer_slots.acquire_many(WRITER_COUNT as u32).await;
        let mut writes = join_all(uploads.into_iter().map(|(key, bytes)| self.store.write_blob(key, bytes)));
        assert!((&mut writes).now_or_never().is_none());
        drop(slots);
        writes.await
    }

    async fn store_uploads(&self, indexes: impl IntoIterator<Item = u8>) {
        self.write_batch(indexes.into_iter().map(create_upload)).await.into_iter().for_each(Result::unwrap);
    }

    fn list_files(&self, directory: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.directory.path().join("blobs").join(directory)).into_iter().flatten();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    /// Returns which of the first `count` uploads the store has, and requires that each read gives the right bytes.
    async fn list_readable_uploads(&self, count: u8) -> Vec<u8> {
        let (pool, mut indexes) = (BufferPool::new(1 << 20), Vec::new());
        for index in 0..count {
            let (key, bytes) = create_upload(index);
            match self.store.read_blob(key, &pool).await {
                Ok(blob) => assert_eq!((blob.bytes, indexes.push(index)).0, bytes),
                Err(error) => assert!(matches!(error, BlobError::NotFound(_)), "{error}"),
            }
            assert_eq!(self.store.contains_file(key), indexes.contains(&index));
            assert_eq!(self.store.confirm_copy(key).await.is_ok(), indexes.contains(&index));
        }
        indexes
    }
}

#[tokio::test]
async fn queued_uploads_share_one_file_for_each_round_and_survive_a_restart() {
    let mut fixture = Fixture::new();
    let (key, bytes) = create_upload(9);
    let next_key = BlobKey { round: Some(RoundKey { number: ROUND.number + 1, ..ROUND }), ..key };
    let results = fixture.write_batch((0..5).map(create_upload).chain([(next_key, bytes)])).await;
    assert!(results.iter().all(Result::is_ok));
    assert_eq!(["uploads/7", "uploads/8", "staging"].map(|directory| fixture.list_files(directory).len()), [1, 1, 0]);
    fixture.reopen_store();
    assert_eq!(fixture.list_readable_uploads(10).await, [0, 1, 2, 3, 4]);
    fixture.store.remove_round(ROUND).unwrap();
    assert_eq!(fixture.list_readable_uploads(10).await, [0; 0]);
    fixture.store.confirm_copy(next_key).await.unwrap();
}

#[tokio::test]
async fn upload_in_its_own_file_as_release_0_3_0_stored_it_is_read_and_deleted() {
    let mut fixture = Fixture::new();
    let (key, bytes) = create_upload(0);
    fixture.store_uploads([1]).await;
    fs::write(fixture.directory.path().join(format!("blobs/uploads/{ROUND}/{}", key.hash)), bytes).unwrap();
    fixture.reopen_store();
    assert_eq!(fixture.list_readable_uploads(2).await, [0, 1]);
    fixture.store.remove_upload(ROUND, key.hash).unwrap();
    assert_eq!(fixture.list_readable_uploads(2).await, [1]);
}

#[tokio::test]
async fn no_flipped_byte_or_truncation_yields_wrong_bytes_or_hides_a_repaired_copy() {
    let mut fixture = Fixture::new();
    fixture.store_uploads(0..2).await;
    let path = fixture.list_files("uploads/7").remove(0);
    let intact = fs::read(&path).unwrap();
    let header_bytes = intact.len() - 2 * UPLOAD_BYTES;
    let offsets = (0..header_bytes).chain([header_bytes, intact.len() - 1]);
    let flip_byte = |offset: usize| [&intact[..offset], &[intact[offset] ^ 1], &intact[offset + 1..]].concat();
    let damaged_segments = Vec::from_iter(offsets.flat_map(|offset| [flip_byte(offset), intact[..offset].to_vec()]));
    for damaged in &damaged_segments {
        fs::write(&path, damaged).unwrap();
        fixture.reopen_store();
        assert!(fixture.list_readable_uploads(2).await.len() < 2);
    }
    fixture.store_uploads(0..2).await;
    // The first and the last name, since the order of the directory decides which location is read first.
    for name in ["0.segment", "z.segment"] {
        fs::write(path.with_file_name(name), flip_byte(header_bytes)).unwrap();
    }
    fixture.reopen_store();
    assert_eq!(fixture.list_readable_uploads(2).await, [0, 1]);
}

#[tokio::test]
async fn corrupt_upload_is_counted_and_replaced_while_its_segment_stays() {
    let fixture = Fixture::new();
    fixture.store_uploads(0..3).await;
    let path = fixture.list_files("uploads/7").remove(0);
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&path, bytes).unwrap();
    assert_eq!((fixture.list_readable_uploads(3).await, fixture.store.get_corrupt_count()), (vec![0, 1], 1));
    fixture.store_uploads([2]).await;
    assert_eq!(fixture.list_readable_uploads(3).await, [0, 1, 2]);
}

#[tokio::test]
async fn segment_is_deleted_with_its_last_upload() {
    let fixture = Fixture::new();
    fixture.store_uploads([0, 1, 1]).await;
    fixture.store_uploads([1]).await;
    for (index, expected_uploads, expected_file_count) in [(1, &[0][..], 1), (1, &[0], 1), (0, &[], 0)] {
        fixture.store.remove_upload(ROUND, create_upload(index).0.hash).unwrap();
        assert_eq!(fixture.list_readable_uploads(2).await, expected_uploads);
        assert_eq!(fixture.list_files("uploads/7").len(), expected_file_count);
    }
}

#[tokio::test]
async fn failed_segment_fails_all_its_uploads_and_leaves_no_copy() {
    let mut fixture = Fixture::new();
    // The rename, which follows the fsync, then fails.
    let directory = fixture.directory.path().join("blobs/uploads/7");
    fs::write(&directory, "").unwrap();
    let results = fixture.write_batch((0..3).map(create_upload)).await;
    assert!(results.iter().all(|result| matches!(result, Err(BlobError::Io(_)))), "{results:?}");
    assert!(matches!(fixture.store.find_disk_fault(), Some(DiskFault::Failing { .. })));
    assert_eq!(fixture.store.0.unwritten_bytes.load(std::sync::atomic::Ordering::Relaxed), 0);
    fs::remove_file(directory).unwrap();
    assert_eq!((fixture.list_readable_uploads(3).await, fixture.list_files("staging")), (vec![], vec![]));
    fixture.reopen_store();
    fixture.store_uploads(0..3).await;
}

#[tokio::test]
async fn batch_with_a_damaged_copy_is_not_stored() {
    let fixture = Fixture::new();
    let copies = [0, 1, 2].map(create_upload).map(|(key, content)| UploadCopy { key, base: None, content });
    let oversized = Bytes::from(vec![0; MAX_SEGMENT_UPLOAD_BYTES as usize + 1]);
    for (index, UploadCopy { key, content, .. }) in copies.iter().cloned().enumerate() {
        let mut flipped = content.to_vec();
        flipped[index] ^= 0x80;
        for (key, content) in [
            (key, content.slice(1..)),
            (key, flipped.into()),
            (BlobKey { hash: Hash::digest_bytes(&oversized), ..key }, oversized.clone()),
            (BlobKey::for_upload(ROUND.task, ROUND.number + 1, key.hash), content.clone()),
            (BlobKey::for_version(key.hash), content),
        ] {
            let mut damaged = copies.to_vec();
            damaged[index] = UploadCopy { key, base: None, content };
            fixture.store.receive_copies(damaged).await.unwrap_err();
        }
    }
    fixture.store.receive_copies(Vec::new()).await.unwrap_err();
    assert_eq!(fixture.list_readable_uploads(3).await, [0; 0]);
    assert_eq!(fixture.store.receive_copies(copies.into()).await.unwrap(), [0; 0]);
    assert_eq!(fixture.list_readable_uploads(3).await, [0, 1, 2]);
}

#[tokio::test]
async fn encoded_batch_with_any_flipped_byte_or_truncation_is_not_stored() {
    let fixture = Fixture::new();
    let copies = [0, 1, 2].map(create_upload).map(|(key, content)| UploadCopy { key, base: None, content });
    let batch = encode_value(&copies.to_vec());
    for index in 0..batch.len() {
        let mut flipped = batch.clone();
        flipped[index] ^= 0x80;
        for copies in [&flipped[..], &batch[..index]].into_iter().flat_map(decode_value) {
            assert!(fixture.store.receive_copies(copies).await.is_err(), "byte {index}");
        }
    }
    assert_eq!(fixture.list_readable_uploads(3).await, [0; 0]);
    assert_eq!(fixture.store.receive_copies(decode_value(&batch).unwrap()).await.unwrap(), [0; 0]);
}

#[tokio::test]
async fn patch_is_stored_whole_or_reported_as_missing() {
    let mut fixture = Fixture::new();
    fixture.store_uploads([0]).await;
    // The declared upload, the upload that the patch gives, and the base.
    let copies = [(1, 1, 0), (2, 2, 9), (3, 8, 0), (4, 4, 0)].map(|(declared, actual, base)| {
        let [(key, _), (_, bytes), (base_key, base_bytes)] = [declared, actual, base].map(create_upload);
        UploadCopy {
            key,
            base: Some(PatchBase::Upload(base_key)),
            content: create_patch(&base_bytes, &bytes).unwrap().into(),
        }
    });
    assert_eq!(fixture.store.receive_copies(copies[1..3].into()).await.unwrap(), [0, 1]);
    assert_eq!(fixture.store.receive_copies(copies.into()).await.unwrap(), [1, 2]);
    fixture.store.remove_upload(ROUND, create_upload(0).0.hash).unwrap();
    fixture.reopen_store();
    assert_eq!(fixture.list_readable_uploads(5).await, [1, 4]);
}

#[tokio::test]
async fn cancelled_caller_blocks_no_other_upload() {
    let fixture = Fixture::new();
    let slots = fixture.store.0.segments.writer_slots.acquire_many(WRITER_COUNT as u32).await;
    let [mut first, mut second] =
        [0, 1].map(create_upload).map(|(key, bytes)| Box::pin(fixture.store.write_blob(key, bytes)));
    assert!([&mut first, &mut second].into_iter().all(|write| write.now_or_never().is_none()));
    drop(slots);
    // This poll takes both uploads from the queue.
    assert!(first.now_or_never().is_none());
    second.await.unwrap();
    assert_eq!(fixture.list_readable_uploads(2).await, [0, 1]);
}

#[tokio::test]
async fn interrupted_small_upload_waits_on_the_disk_and_resumes() {
    let (fixture, partial_uploads, site) = (Fixture::new(), PartialUploads::default(), "a".parse().unwrap());
    let (key, bytes) = create_upload(0);
    let receive_part = async |start: usize, end: usize| {
        let mut body = stream::iter([Ok::<_, Infallible>(bytes.slice(start..end))]);
        partial_uploads.receive_upload(&fixture.store, &site, key, UPLOAD_BYTES as u64, start as u64, &mut body).await
    };
    assert!(matches!(receive_part(0, 30).await, Err(BlobError::Incomplete { offset: 30, .. })));
    assert_eq!(fs::read(&fixture.list_files("staging")[0]).unwrap().len(), 30);
    receive_part(30, UPLOAD_BYTES).await.unwrap().persist_blob().await.unwrap();
    assert_eq!(fixture.list_readable_uploads(1).await, [0]);
}
