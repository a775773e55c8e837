//! Limits the rate of a warning that a loop repeats.

use std::time::{Duration, Instant};

/// The shortest time between two warnings of one limiter.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Logs a recurring failure once a minute.
#[derive(Default)]
pub struct WarningLimiter(Option<Instant>);

impl WarningLimiter {
    pub fn log_warning(&mut self, error: impl std::fmt::Display) {
        if self.0.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            tracing::warn!("{error:#}");
            self.0 = Some(Instant::now());
        }
    }
}
