//! The blob store on a temporary directory.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use pessimist_types::{Hash, SiteId};
use tempfile::TempDir;

use super::*;

const ROUND: RoundKey = RoundKey { task: TaskId::FIRST, number: 7 };

struct Fixture {
    directory: TempDir,
    store: BlobStore,
    partial_uploads: PartialUploads,
    pool: BufferPool,
    site: SiteId,
    content: Bytes,
    key: BlobKey,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let content: Bytes = (0..700_001u32).map(|index| (index % 251) as u8).collect();
        Self {
            store: BlobStore::open_directory(directory.path(), 0).unwrap(),
            directory,
            partial_uploads: PartialUploads::default(),
            pool: BufferPool::new(1 << 20),
            site: "a".parse().unwrap(),
            key: BlobKey::for_upload(ROUND.task, ROUND.number, Hash::digest_bytes(&content)),
            content,
        }
    }

    async fn receive_body(
        &self,
        offset: u64,
        mut body: impl Stream<Item = Result<Bytes, Infallible>> + Unpin,
    ) -> Result<StagedBlob, BlobError> {
        let size_bytes = self.content.len() as u64;
        self.partial_uploads.receive_upload(&self.store, &self.site, self.key, size_bytes, offset, &mut body).await
    }

    fn count_staging_files(&self) -> usize {
        std::fs::read_dir(self.directory.path().join("blobs/staging")).unwrap().count()
    }
}

fn split_into_chunks(bytes: &[u8]) -> impl Stream<Item = Result<Bytes, Infallible>> + Unpin + use<> {
    stream::iter(bytes.chunks(16_000).map(|chunk| Ok(Bytes::copy_from_slice(chunk))).collect::<Vec<_>>())
}

#[tokio::test]
async fn blob_is_visible_only_after_persist_and_survives_reopening() {
    let fixture = Fixture::new();
    let staged = fixture.receive_body(0, split_into_chunks(&fixture.content)).await.unwrap();
    assert_eq!(staged.read_bytes(&fixture.pool).await.unwrap().bytes, fixture.content);
    assert!(matches!(fixture.store.confirm_copy(fixture.key).await, Err(BlobError::NotFound(_))));
    staged.persist_blob().await.unwrap();

    let reopened = BlobStore::open_directory(fixture.directory.path(), 0).unwrap();
    assert_eq!(reopened.read_blob(fixture.key, &fixture.pool).await.unwrap().bytes, fixture.content);
    assert_eq!(reopened.list_upload_rounds().unwrap(), [ROUND]);
    assert_eq!(reopened.measure_round_usage(ROUND).unwrap().size_bytes, 700_001);
    reopened.remove_round(ROUND).unwrap();
    assert!(!reopened.contains_file(fixture.key));
}

#[tokio::test]
async fn wrong_content_and_excess_bytes_leave_no_file() {
    let fixture = Fixture::new();
    let result = fixture.receive_body(0, split_into_chunks(&vec![0; 700_001])).await;
    assert!(matches!(result, Err(BlobError::HashMismatch { .. })));
    let result = fixture.receive_body(0, split_into_chunks(&vec![0; 700_002])).await;
    assert!(matches!(result, Err(BlobError::TooLong { size_bytes: 700_001 })));
    assert_eq!(fixture.count_staging_files(), 0);
    assert_eq!(fixture.store.0.unwritten_bytes.load(std::sync::atomic::Ordering::Relaxed), 0);
}

#[tokio::test]
async fn truncated_upload_resumes_only_at_its_offset() {
    let fixture = Fixture::new();
    let result = fixture.receive_body(0, split_into_chunks(&fixture.content[..300_000])).await;
    assert!(matches!(result, Err(BlobError::Incomplete { offset: 300_000, .. })));
    let result = fixture.receive_body(299_999, split_into_chunks(&fixture.content[299_999..])).await;
    assert!(matches!(result, Err(BlobError::WrongOffset { available: 300_000, .. })));
    assert_eq!(fixture.partial_uploads.get_resume_offset(&"other".parse().unwrap(), fixture.key).await, 0);

    let staged = fixture.receive_body(300_000, split_into_chunks(&fixture.content[300_000..])).await.unwrap();
    assert_eq!(staged.read_bytes(&fixture.pool).await.unwrap().bytes, fixture.content);
}

#[tokio::test]
async fn offset_query_interrupts_a_stalled_request() {
    let fixture = Fixture::new();
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let stall = async {
        sender.send(()).unwrap();
        std::future::pending().await
    };
    let stalled_body = split_into_chunks(&fixture.content[..1000]).chain(stream::once(stall.boxed()));
    let query_offset = async {
        receiver.await.unwrap();
        fixture.partial_uploads.get_resume_offset(&fixture.site, fixture.key).await
    };
    let (result, offset) = tokio::join!(fixture.receive_body(0, stalled_body), query_offset);
    assert!(matches!(result, Err(BlobError::Incomplete { .. })));
    assert_eq!((offset, fixture.count_staging_files()), (1000, 1));

    fixture.partial_uploads.remove_idle_uploads(Duration::ZERO);
    assert_eq!(fixture.count_staging_files(), 0);
}

#[tokio::test]
async fn corrupt_file_is_reported_missing_and_can_be_replaced() {
    let fixture = Fixture::new();
    for corrupt_content in [vec![1; 700_001], fixture.content[..5].to_vec(), Vec::new()] {
        fixture.store.write_blob(fixture.key, fixture.content.clone()).await.unwrap();
        fixture.store.confirm_copy(fixture.key).await.unwrap();
        std::fs::write(fixture.store.get_path(fixture.key), corrupt_content).unwrap();
        assert!(matches!(fixture.store.read_blob(fixture.key, &fixture.pool).await, Err(BlobError::NotFound(_))));
        assert!(!fixture.store.contains_file(fixture.key));
    }
    assert_eq!(fixture.store.get_corrupt_count(), 3);
}

#[tokio::test]
async fn write_that_would_use_the_reserve_is_refused() {
    let fixture = Fixture::new();
    let store = BlobStore::open_directory(fixture.directory.path(), u64::MAX / 2).unwrap();
    assert!(matches!(store.write_blob(fixture.key, fixture.content.clone()).await, Err(BlobError::DiskFull)));
}

#[tokio::test]
async fn simultaneous_writers_do_not_reserve_the_same_space() {
    let Fixture { store, key, directory: _directory, .. } = Fixture::new();
    for _ in 0..300 {
        let size_bytes = store.measure_free_bytes().unwrap() / 4 * 3;
        let writers = futures::future::join_all((0..16).map(|_| store.create_writer(key, size_bytes))).await;
        assert_eq!(writers.iter().flatten().count(), 1);
    }
}

#[tokio::test]
async fn buffered_bytes_stay_reserved_until_they_are_written() {
    let Fixture { store, key, content, directory: _directory, .. } = Fixture::new();
    let get_unwritten_bytes = || store.0.unwritten_bytes.load(std::sync::atomic::Ordering::SeqCst) as usize;
    let mut writer = store.create_writer(key, content.len() as u64).await.unwrap();
    writer.append_chunk(content.slice(..100)).await.unwrap();
    assert_eq!(get_unwritten_bytes(), content.len());
    writer.append_chunk(content.slice(100..)).await.unwrap();
    assert!((1..content.len()).contains(&get_unwritten_bytes()));
    drop(writer);
    assert_eq!(get_unwritten_bytes(), 0);
}

#[tokio::test]
async fn sweep_spares_a_blob_that_was_counted_after_marking() {
    let fixture = Fixture::new();
    let contents = [&b"confirmed"[..], b"rewritten", b"unused"].map(Bytes::from_static);
    let keys = contents.each_ref().map(|content| BlobKey::for_version(Hash::digest_bytes(content)));
    for (key, content) in keys.iter().zip(&contents) {
        fixture.store.write_blob(*key, content.clone()).await.unwrap();
    }
    fixture.store.mark_version_blobs(&fixture.store.list_version_blobs().unwrap());
    fixture.store.confirm_copy(keys[0]).await.unwrap();
    fixture.store.write_blob(keys[1], contents[1].clone()).await.unwrap();
    for key in keys {
        fixture.store.remove_marked_blob(key.hash).unwrap();
    }
    assert_eq!(keys.map(|key| fixture.store.contains_file(key)), [true, true, false]);
}

#[tokio::test]
async fn buffer_pool_blocks_above_its_budget() {
    let pool = BufferPool::new(1000);
    let first = pool.acquire_buffer(600).await.into_blob();
    assert!(pool.acquire_buffer(600).now_or_never().is_none());
    drop(first);
    assert!(pool.acquire_buffer(5000).now_or_never().is_some());
}
