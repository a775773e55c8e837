//! The clock, termination signals and the blocking pool, as every process uses them.

use std::sync::RwLock;
use std::time::Instant;

use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinError;
use tokio_util::sync::CancellationToken;

/// The last Unix time that `set_cluster_time` received, and when.
static CLUSTER_TIME: RwLock<Option<(u64, Instant)>> = RwLock::new(None);
/// The same for `set_provisional_time`.
static PROVISIONAL_TIME: RwLock<Option<(u64, Instant)>> = RwLock::new(None);

/// Returns the Unix time in milliseconds. On a node this is the cluster's time, which ignores a wrong system clock.
pub fn get_now_ms() -> u64 {
    get_cluster_time_ms().or_else(|| read_clock_ms(&PROVISIONAL_TIME)).unwrap_or_else(get_system_time_ms)
}

pub fn get_system_time_ms() -> u64 {
    convert_to_ms(jiff::Timestamp::now())
}

pub fn get_cluster_time_ms() -> Option<u64> {
    read_clock_ms(&CLUSTER_TIME)
}

fn read_clock_ms(clock: &RwLock<Option<(u64, Instant)>>) -> Option<u64> {
    clock.read().expect("lock is not poisoned").map(|(time_ms, set_at)| time_ms + set_at.elapsed().as_millis() as u64)
}

/// Whether `get_now_ms` continues a time on which a majority of the replicas agreed.
pub fn is_clock_confirmed() -> bool {
    get_cluster_time_ms().is_some()
}

/// Makes `get_now_ms` continue from `time_ms` on the monotonic clock, in the whole process.
pub fn set_cluster_time(time_ms: u64) {
    *CLUSTER_TIME.write().expect("lock is not poisoned") = Some((time_ms, Instant::now()));
}

/// Like [`set_cluster_time`], but confirms nothing, and applies only until that is called.
pub fn set_provisional_time(time_ms: u64) {
    *PROVISIONAL_TIME.write().expect("lock is not poisoned") = Some((time_ms, Instant::now()));
}

pub fn convert_to_ms(timestamp: jiff::Timestamp) -> u64 {
    timestamp.as_millisecond().max(0) as u64
}

/// Runs blocking or CPU-bound work outside the async workers. A panic becomes an error.
pub async fn run_blocking<T: Send + 'static, E: From<JoinError> + Send + 'static>(
    operation: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, E> {
    tokio::task::spawn_blocking(operation).await?
}

/// Returns a token that SIGTERM or SIGINT cancels.
pub fn listen_for_termination() -> std::io::Result<CancellationToken> {
    let token = CancellationToken::new();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut receiver, token) = (signal(kind)?, token.clone());
        tokio::spawn(async move {
            receiver.recv().await;
            token.cancel();
        });
    }
    Ok(token)
}
