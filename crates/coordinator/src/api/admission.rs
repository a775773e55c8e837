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
use super::connection_socket::ConnectionSocket;
use super::key_budget::{acquire_read_slot, attach_guard};
use super::site_slots::{MAX_HOLD_TIME, SiteSlots, SlotPurpose};
use super::transfer_window::{TransferSlot, TransferWindow};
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
    pub transfers: Arc<TransferWindow>,
    site_slots: SiteSlots,
    /// When each site's next change of its hold would start without the burst.
    next_hold_change_at: Mutex<HashMap<SiteId, Instant>>,
    site_barriers: Batcher<(), (), ()>,
    pub site_reads: ReadQueue,
    /// Administrators do not wait behind the fleet.
    pub administrator_reads: ReadQueue,
}

impl Default for Admission {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, |count| count.get());
        // The other cores remain for the rounds.
        let thread_count = core_count.div_ceil(2);
        let [site_reads, administrator_reads] = [(); 2].map(|()| ReadQueue::new(thread_count));
        let site_barriers = Batcher::new(usize::MAX, MAX_BARRIER_PAUSE);
        Self {
            upload_bytes: Semaphore::new(UPLOAD_BUDGET_BYTES).into(),
            transfers: Arc::default(),
            site_slots: SiteSlots::default(),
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

    async fn acquire_transfer_slot(&self) -> Result<TransferSlot> {
        let message = "the other nodes have far shorter queues; repeat the request on one of them";
        wait_in_queue(self.transfers.acquire_slot()).await?.ok_or_else(|| Error::new(ErrorCode::Unavailable, message))
    }

    /// Waits for a slot. It lasts until the reply has left `socket`, or until the upload of `training_site` has arrived.
    pub async fn admit_download(&self, socket: ConnectionSocket, training_site: Option<&SiteId>) -> Result<()> {
        let slot = self.acquire_transfer_slot().await?;
        if let Some(site) = training_site.filter(|_| self.site_slots.should_hold_cycle()) {
            self.site_slots.hold_slot(site.clone(), slot, SlotPurpose::Cycle);
        } else {
            tokio::spawn(tokio::time::timeout(MAX_HOLD_TIME, async move {
                socket.wait_for_delivery().await;
                drop(slot);
            }));
        }
        Ok(())
    }

    /// Waits for a slot, which lasts until the upload of `site` has arrived.
    pub async fn grant_upload(&self, site: SiteId) -> Result<()> {
        if !self.site_slots.has_slot(&site) {
            self.site_slots.hold_slot(site, self.acquire_transfer_slot().await?, SlotPurpose::Upload);
        }
        Ok(())
    }

    /// Returns the slot for the copy and the commit of an upload that has arrived, with a grant or without one.
    pub fn record_upload_arrival(&self, site: &SiteId) -> TransferSlot {
        let slot = self.transfers.force_slot();
        self.site_slots.release_slot(site);
        slot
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
    async fn grant_ends_with_its_upload_or_expires() {
        let (admission, start) = (Admission::default(), Instant::now());
        let sites = Vec::from_iter(
            (0..admission.transfers.get_slot_count()).map(|index| index.to_string().parse::<SiteId>().unwrap()),
        );
        for site in &sites {
            admission.grant_upload(site.clone()).await.unwrap();
        }
        drop(admission.record_upload_arrival(&sites[0]));
        for (site, expected_wait) in [("north", Duration::ZERO), ("south", MAX_HOLD_TIME)] {
            admission.grant_upload(site.parse().unwrap()).await.unwrap();
            assert_eq!(start.elapsed(), expected_wait);
        }
        let _slots = Vec::from_iter(sites.iter().map(|site| admission.record_upload_arrival(site)));
        assert_eq!(
            admission.admit_download(ConnectionSocket::default(), None).await.unwrap_err().get_code(),
            ErrorCode::Busy
        );
    }

    #[tokio::test(start_paused = true)]
    async fn downloads_wait_for_earlier_uploads_only_while_the_training_is_short() {
        let admission = Arc::new(Admission::default());
        let site_count = 10 * admission.transfers.get_slot_count();
        // The sampled cycles of the third round show that the training is short again.
        for (training_ms, expected_ms) in [(500, 4500..4600), (60_000, 2000..2300), (500, 50..2000), (500, 4500..4600)]
        {
            let run_cycle = |index: usize| {
                let (admission, site, start) = (admission.clone(), index.to_string().parse().unwrap(), Instant::now());
                tokio::spawn(async move {
                    admission.admit_download(ConnectionSocket::default(), Some(&site)).await.unwrap();
                    let wait = start.elapsed();
                    tokio::time::sleep(Duration::from_millis(training_ms)).await;
                    drop(admission.record_upload_arrival(&site));
                    wait.as_millis()
                })
            };
            let waits = futures::future::try_join_all((0..site_count).map(run_cycle)).await.unwrap();
            let longest_ms = waits.into_iter().max().unwrap();
            assert!(expected_ms.contains(&longest_ms), "{training_ms} ms of training: {longest_ms} ms");
        }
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
