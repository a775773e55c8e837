//! Admission control: requests that a whole fleet can make at once wait in bounded memory.
//! See journal/decisions/cluster/admission.md.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::ErrorCode;
use pessimist_types::SiteId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::access::ReadCaller;
use super::key_budget::{acquire_read_slot, attach_guard};
use crate::batcher::Batcher;
use crate::blob::MAX_SEGMENT_UPLOAD_BYTES;
use crate::error::{Error, Result};
use crate::state::Coordinator;

/// How long a request may wait for admission. It is below the idle timeout of 18 s, after which a site abandons a
/// request.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// The total size of the uploads in progress. A large upload in progress holds a staging file and its write buffer, and
/// counts as `MAX_SEGMENT_UPLOAD_BYTES`. A small one holds only its bytes, so more sites can send over slow links at
/// once.
const UPLOAD_BUDGET_BYTES: usize = 1024 * MAX_SEGMENT_UPLOAD_BYTES as usize;
/// The least size that an upload counts as in `UPLOAD_BUDGET_BYTES`.
const MIN_UPLOAD_BYTES: u64 = 16 << 10;
/// The rate of model downloads that a node admits for each core. A download starts a site's cycle, which costs the node
/// about 2 ms of CPU time. Further cycles would only fill the network's queues, whose losses stall connections for
/// seconds.
const DOWNLOADS_PER_CORE_SECOND: u32 = 500;
/// The number of downloads that may start without pacing, so that a small fleet never waits.
const DOWNLOAD_BURST_COUNT: u32 = 256;
/// The long-term interval between two changes of one site's hold. Each is a decision that every site stores for good.
const HOLD_CHANGE_INTERVAL: Duration = Duration::from_secs(60);
/// The changes of its hold that a site may make without that interval.
const HOLD_CHANGE_BURST_COUNT: u32 = 60;
/// The longest pause between two batches of the sites' read barriers.
const MAX_BARRIER_PAUSE: Duration = Duration::from_millis(4);
/// Memory for the replies of one `ReadQueue` that their connections have not taken yet.
const REPLY_BUDGET_BYTES: u32 = 32 << 20;
/// The most that one reply counts as in that budget. With the limit on a key's reads, no key can hold all of it.
const MAX_COUNTED_REPLY_BYTES: u32 = REPLY_BUDGET_BYTES / 8;

pub struct Admission {
    upload_bytes: Arc<Semaphore>,
    download_interval: Duration,
    /// When the next download would start without the burst.
    next_download_at: Mutex<Instant>,
    /// The same for each site's next change of its hold.
    next_hold_change_at: Mutex<HashMap<SiteId, Instant>>,
    site_barriers: Batcher<(), (), ()>,
    pub site_reads: ReadQueue,
    /// Administrators do not wait behind the fleet.
    pub administrator_reads: ReadQueue,
}

impl Default for Admission {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, |count| count.get());
        let download_interval = Duration::from_secs(1) / (DOWNLOADS_PER_CORE_SECOND * core_count as u32);
        // The other cores remain for the rounds.
        let thread_count = core_count.div_ceil(2);
        let [site_reads, administrator_reads] = [(); 2].map(|()| ReadQueue::new(thread_count));
        let site_barriers = Batcher::new(usize::MAX, MAX_BARRIER_PAUSE);
        Self {
            upload_bytes: Semaphore::new(UPLOAD_BUDGET_BYTES).into(),
            download_interval,
            next_download_at: Mutex::new(Instant::now()),
            next_hold_change_at: Mutex::default(),
            site_barriers,
            site_reads,
            administrator_reads,
        }
    }
}

impl Admission {
    pub(super) fn get_read_queue(&self, caller: &ReadCaller) -> &ReadQueue {
        match caller {
            ReadCaller::Administrator => &self.administrator_reads,
            ReadCaller::Site(_) => &self.site_reads,
        }
    }

    /// Paces the sites' downloads of a model. A download that would wait beyond `QUEUE_TIMEOUT` is refused at once.
    pub async fn admit_download(&self) -> Result<()> {
        let delay = {
            let (mut next_download_at, now) = (self.next_download_at.lock(), Instant::now());
            let delay = (*next_download_at - now).saturating_sub(self.download_interval * DOWNLOAD_BURST_COUNT);
            if delay > QUEUE_TIMEOUT {
                return Err(create_busy_error());
            }
            *next_download_at = now.max(*next_download_at) + self.download_interval;
            delay
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        Ok(())
    }

    pub fn admit_hold_change(&self, site: &SiteId) -> bool {
        let (mut times, now) = (self.next_hold_change_at.lock(), Instant::now());
        let next_change_at = times.entry(site.clone()).or_insert(now);
        let is_admitted = *next_change_at - now < HOLD_CHANGE_INTERVAL * HOLD_CHANGE_BURST_COUNT;
        if is_admitted {
            *next_change_at = now.max(*next_change_at) + HOLD_CHANGE_INTERVAL;
        }
        is_admitted
    }

    pub async fn admit_upload(&self, size_bytes: u64) -> Result<OwnedSemaphorePermit> {
        let permit_count = size_bytes.clamp(MIN_UPLOAD_BYTES, MAX_SEGMENT_UPLOAD_BYTES) as u32;
        wait_in_queue(acquire_permits(&self.upload_bytes, permit_count)).await
    }
}

impl Coordinator {
    /// [`Self::wait_for_read_barrier`] for the requests of a fleet, each of which would wake the Raft thread.
    pub async fn wait_for_site_barrier(&self) -> Result<()> {
        let consensus = self.consensus.clone();
        let pass_barrier = move |(), callers: Vec<()>| {
            let consensus = consensus.clone();
            async move { Ok(vec![Ok(consensus.wait_for_read_barrier().await?); callers.len()]) }
        };
        self.admission.site_barriers.submit_item((), (), pass_barrier).await?;
        self.require_own_version()
    }
}

/// Runs reads whose replies grow with the fleet or the history.
pub struct ReadQueue {
    threads: Arc<Semaphore>,
    reply_bytes: Arc<Semaphore>,
}

impl ReadQueue {
    fn new(thread_count: usize) -> Self {
        let [threads, reply_bytes] = [thread_count, REPLY_BUDGET_BYTES as usize].map(Semaphore::new).map(Arc::new);
        Self { threads, reply_bytes }
    }

    /// Like `run_read`, for a result of bounded size.
    pub async fn run_query<T: Send + 'static>(&self, query: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let thread =
            wait_in_queue(async { (acquire_read_slot().await, acquire_permits(&self.threads, 1).await) }).await?;
        run_blocking(move || query().map(|result| (result, thread))).await.map(|(result, _)| result)
    }

    /// Runs `create_reply` outside the async workers, so that the node keeps answering pings and polls.
    pub async fn run_read(&self, create_reply: impl FnOnce() -> Result<Vec<u8>> + Send + 'static) -> Result<Bytes> {
        wait_in_queue(async {
            let permits = (acquire_read_slot().await, acquire_permits(&self.threads, 1).await);
            let (bytes, (slot, _thread)) = run_blocking(move || create_reply().map(|bytes| (bytes, permits))).await?;
            let permit =
                acquire_permits(&self.reply_bytes, bytes.len().min(MAX_COUNTED_REPLY_BYTES as usize) as u32).await;
            Ok(attach_guard(bytes, (slot, permit)))
        })
        .await?
    }
}

async fn acquire_permits(semaphore: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_many_owned(count).await.expect("the semaphore is never closed")
}

async fn wait_in_queue<T>(admission: impl Future<Output = T>) -> Result<T> {
    tokio::time::timeout(QUEUE_TIMEOUT, admission).await.map_err(|_| create_busy_error())
}

fn create_busy_error() -> Error {
    Error::new(ErrorCode::Busy, "the node has too many such requests; repeat this one")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn read_is_busy_while_unsent_replies_fill_the_budget() {
        let queue = ReadQueue::new(1);
        let mut unsent_replies = Vec::new();
        for _ in 0..REPLY_BUDGET_BYTES / MAX_COUNTED_REPLY_BYTES {
            unsent_replies.push(queue.run_read(|| Ok(vec![0; MAX_COUNTED_REPLY_BYTES as usize + 1])).await.unwrap());
        }
        assert_eq!(queue.run_read(|| Ok(vec![1])).await.unwrap_err().get_code(), ErrorCode::Busy);
        unsent_replies.pop();
        assert_eq!(queue.run_read(|| Ok(vec![1])).await.unwrap(), vec![1]);
    }

    #[tokio::test(start_paused = true)]
    async fn downloads_beyond_the_burst_are_paced_and_then_refused() {
        let (admission, start) =
            (Admission { download_interval: QUEUE_TIMEOUT / 2, ..Admission::default() }, Instant::now());
        let measure_wait = async |_| admission.admit_download().await.map(|()| start.elapsed().as_secs()).ok();
        let waits = futures::future::join_all((0..DOWNLOAD_BURST_COUNT + 4).map(measure_wait)).await;
        assert_eq!(waits[DOWNLOAD_BURST_COUNT as usize..], [Some(0), Some(5), Some(10), None]);
    }

    #[tokio::test(start_paused = true)]
    async fn each_site_has_its_own_rate_of_hold_changes() {
        let admission = Admission::default();
        let count_changes =
            |site: &str| (0..1000).filter(|_| admission.admit_hold_change(&site.parse().unwrap())).count();
        assert_eq!(["north", "south"].map(count_changes), [60, 60]);
        tokio::time::sleep(2 * HOLD_CHANGE_INTERVAL).await;
        assert_eq!(count_changes("north"), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn upload_beyond_the_limit_waits_for_a_slot() {
        for (size_bytes, upload_count) in [(20 << 20, 1024), (64 << 10, 4096)] {
            let admission = Admission::default();
            let admit_upload = || admission.admit_upload(size_bytes);
            let mut slots = futures::future::try_join_all((0..upload_count).map(|_| admit_upload())).await.unwrap();
            assert_eq!(admit_upload().await.unwrap_err().get_code(), ErrorCode::Busy);
            let (slot, ()) = tokio::join!(admit_upload(), async { drop(slots.pop()) });
            assert!(slot.is_ok());
        }
    }
}
