//! Gives each request to an archive a timeout, and bounds the threads that a hung mount can block.
//!
//! No timeout ends a system call. So an operation on a directory keeps its permit until the call returns, and a
//! directory that does not answer is tried ever more rarely.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::{Error, Location, Result};

/// The timeout of a request without a body. A body adds its size divided by `MIN_BYTES_PER_SECOND`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The lowest transfer rate at which a request to the archive does not time out.
pub const MIN_BYTES_PER_SECOND: u64 = 500_000;
/// The most operations on directories in one process. It is a quarter of the runtime's blocking threads.
const MAX_OPERATION_COUNT: usize = 128;
/// The pause between two attempts on a hung directory is its outage divided by this, so a year blocks 70 threads. The
/// attempts find a new mount at the same path. A mount that recovers ends the blocked calls, and so the outage, at once.
const OUTAGE_DIVISOR: u32 = 4;

static OPERATION_PERMITS: Semaphore = Semaphore::const_new(MAX_OPERATION_COUNT);
/// By the URL of the directory.
static OUTAGES: Mutex<BTreeMap<Arc<str>, Outage>> = Mutex::new(BTreeMap::new());

/// The time since an operation timed out, during which none has ended.
struct Outage {
    started_at: Instant,
    attempted_at: Instant,
}

fn lock_outages() -> MutexGuard<'static, BTreeMap<Arc<str>, Outage>> {
    OUTAGES.lock().expect("no holder panics")
}

fn admit_operation(url: &str) -> Result<()> {
    let mut outages = lock_outages();
    let Some(Outage { started_at, attempted_at }) = outages.get_mut(url) else { return Ok(()) };
    if attempted_at.elapsed() < (*attempted_at - *started_at) / OUTAGE_DIVISOR {
        return Err(Error::Unavailable(
            "no reply from the directory, whose earlier operations are still blocked".into(),
        ));
    }
    *attempted_at = Instant::now();
    Ok(())
}

#[derive(Clone)]
pub struct RequestRunner {
    /// Absent for a bucket, whose requests end when they are dropped.
    directory_url: Option<Arc<str>>,
}

impl RequestRunner {
    pub fn new(location: &Location) -> Self {
        Self { directory_url: location.find_directory().map(|_| location.to_string().into()) }
    }

    pub async fn run_request<T: Send + 'static>(
        &self,
        name: &str,
        size_bytes: u64,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> Result<T> {
        let timeout = REQUEST_TIMEOUT + Duration::from_secs(size_bytes / MIN_BYTES_PER_SECOND);
        self.directory_url.as_deref().map_or(Ok(()), admit_operation)?;
        let request = async {
            let Some(url) = self.directory_url.clone() else { return request.await };
            let permit = OPERATION_PERMITS.acquire().await;
            let operation = async move {
                let (result, _permit) = (request.await, permit);
                lock_outages().remove(&url);
                result
            };
            tokio::spawn(operation).await?
        };
        match tokio::time::timeout(timeout, request).await {
            Ok(Ok(value)) => Ok(value),
            Ok(Err(object_store::Error::AlreadyExists { .. })) => Err(Error::AlreadyExists(name.into())),
            Ok(Err(object_store::Error::NotFound { .. })) => Err(Error::NotFound(name.into())),
            Ok(Err(error)) => Err(Error::Unavailable(error.to_string())),
            Err(_) => {
                if let Some(url) = self.directory_url.clone() {
                    let now = Instant::now();
                    lock_outages().entry(url).or_insert(Outage { started_at: now, attempted_at: now });
                }
                Err(Error::Unavailable(format!("no reply within {} s", timeout.as_secs())))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::sync::watch;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn hung_directory_blocks_few_operations_and_is_used_again_when_it_answers() {
        let runner = RequestRunner::new(&"file:///hung".parse().unwrap());
        let (has_recovered, blocked_count) = (watch::Sender::new(false), Arc::new(AtomicUsize::new(0)));
        let run_blocked_request = || {
            let (mut has_recovered, blocked_count) = (has_recovered.subscribe(), blocked_count.clone());
            runner.run_request("", 0, async move {
                blocked_count.fetch_add(1, Ordering::Relaxed);
                has_recovered.wait_for(|has_recovered| *has_recovered).await.unwrap();
                Ok(())
            })
        };
        let start = Instant::now();
        while start.elapsed() < Duration::from_secs(24 * 3600) {
            assert!(matches!(run_blocked_request().await, Err(Error::Unavailable(_))));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert!((20..50).contains(&blocked_count.load(Ordering::Relaxed)), "{blocked_count:?}");
        let other_runner = RequestRunner::new(&"file:///other".parse().unwrap());
        assert_eq!(other_runner.run_request("", 0, async { Ok(()) }).await, Ok(()));

        has_recovered.send_replace(true);
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(run_blocked_request().await, Ok(()));
    }
}
