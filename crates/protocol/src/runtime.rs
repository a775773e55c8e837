//! The wall clock and the blocking pool, as every process uses them.

use tokio::task::JoinError;

/// Returns the Unix time in milliseconds.
pub fn get_now_ms() -> u64 {
    convert_to_ms(jiff::Timestamp::now())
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
