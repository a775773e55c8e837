//! What the sites of one process know about their common uplink. See journal/decisions/cluster/shared-uplink.md.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use reqwest::Url;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Client;

/// The uploads that may always be in progress.
const MIN_UPLOAD_COUNT: usize = 2;
/// Each upload that was acknowledged within this time admits a further one. So an upload takes about this long on a
/// saturated link, which is well below a request's idle timeout.
const ADMISSION_WINDOW: Duration = Duration::from_secs(4);

/// By the proxy that their requests use.
static SHARED_LINKS: Mutex<BTreeMap<Option<Url>, Arc<SharedLink>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
pub(super) struct SharedLink {
    state: Mutex<LinkState>,
    /// Held by the upload that is admitted next.
    admission_lock: tokio::sync::Mutex<()>,
    upload_ended: Notify,
}

#[derive(Default)]
struct LinkState {
    upload_count: usize,
    acknowledged_at: VecDeque<Instant>,
    /// When each address last answered a request.
    replied_at: BTreeMap<String, Instant>,
}

pub(super) struct UploadPermit<'a>(&'a SharedLink);

impl SharedLink {
    fn lock_state(&self) -> MutexGuard<'_, LinkState> {
        self.state.lock().expect("lock is not poisoned")
    }

    pub fn record_reply(&self, address: &str) {
        self.lock_state().replied_at.insert(address.to_owned(), Instant::now());
    }

    pub fn has_replied_within(&self, address: &str, duration: Duration) -> bool {
        self.lock_state().replied_at.get(address).is_some_and(|time| time.elapsed() < duration)
    }

    fn try_admit_upload(&self) -> bool {
        let mut state = self.lock_state();
        while state.acknowledged_at.pop_front_if(|time| time.elapsed() > ADMISSION_WINDOW).is_some() {}
        let is_admitted = state.upload_count < MIN_UPLOAD_COUNT.max(state.acknowledged_at.len());
        state.upload_count += usize::from(is_admitted);
        is_admitted
    }

    pub async fn admit_upload(&self) -> UploadPermit<'_> {
        let _guard = self.admission_lock.lock().await;
        while !self.try_admit_upload() {
            self.upload_ended.notified().await;
        }
        UploadPermit(self)
    }
}

impl UploadPermit<'_> {
    pub fn record_acknowledgement(self) {
        self.0.lock_state().acknowledged_at.push_back(Instant::now());
    }
}

impl Drop for UploadPermit<'_> {
    fn drop(&mut self) {
        self.0.lock_state().upload_count -= 1;
        self.0.upload_ended.notify_one();
    }
}

impl Client {
    /// Returns a client that shares its uplink with the other such clients of this process.
    pub fn with_shared_link(self) -> Self {
        let link =
            SHARED_LINKS.lock().expect("lock is not poisoned").entry(self.proxy_url.clone()).or_default().clone();
        Self { shared_link: Some(link), ..self }
    }

    /// Returns `None` for a node on this machine, whose requests use no link.
    pub(super) fn find_shared_link(&self, address: &str) -> Option<&SharedLink> {
        let is_local = address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback());
        self.shared_link.as_deref().filter(|_| !is_local || self.proxy_url.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the longest time of one of 120 uploads, and the time of all. Those in progress share the link equally.
    async fn measure_uploads(transfer_ms: u64, latency_ms: u64) -> (Duration, Duration) {
        let (link, wire, start) = (SharedLink::default(), tokio::sync::Mutex::new(()), Instant::now());
        let send_upload = async |_| {
            let (permit, start) = (link.admit_upload().await, Instant::now());
            for _ in 0..transfer_ms / 10 {
                let _guard = wire.lock().await;
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            tokio::time::sleep(Duration::from_millis(latency_ms)).await;
            permit.record_acknowledgement();
            start.elapsed()
        };
        let durations = futures::future::join_all((0..120).map(send_upload)).await;
        (durations.into_iter().max().unwrap(), start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_fill_a_slow_link_without_timeouts_and_hardly_wait_for_a_fast_one() {
        for transfer_ms in [100, 600, 3000] {
            let (longest, total) = measure_uploads(transfer_ms, 100).await;
            assert!(longest < Duration::from_secs(10), "{transfer_ms} ms: {longest:?}");
            assert!(total < Duration::from_millis(130 * transfer_ms), "{transfer_ms} ms: {total:?}");
        }
        assert!(measure_uploads(0, 100).await.1 < Duration::from_secs(1));
    }
}
