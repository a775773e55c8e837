//! A timeout for transfers that does not depend on a link's bandwidth.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// When bytes last moved. Clones share that time.
#[derive(Clone)]
pub struct Progress(Arc<Mutex<Instant>>);

impl Default for Progress {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }
}

impl Progress {
    pub fn record_progress(&self) {
        *self.0.lock() = Instant::now();
    }

    pub fn measure_idle_time(&self) -> Duration {
        self.0.lock().elapsed()
    }

    /// Returns once `idle_timeout` has passed since both this call and the last progress.
    pub async fn wait_until_idle(&self, idle_timeout: Duration) {
        let mut idle_since = Instant::now();
        loop {
            sleep_until(idle_since + idle_timeout).await;
            let progress_time = *self.0.lock();
            if progress_time <= idle_since {
                return;
            }
            idle_since = progress_time;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn idle_timeout_starts_at_the_call_and_restarts_with_progress() {
        let (progress, idle_timeout) = (Progress::default(), Duration::from_secs(60));
        tokio::time::sleep(2 * idle_timeout).await;
        let start = Instant::now();
        let record_progress = async {
            for _ in 0..4 {
                tokio::time::sleep(Duration::from_secs(50)).await;
                progress.record_progress();
            }
        };
        let measure_wait = async {
            progress.wait_until_idle(idle_timeout).await;
            start.elapsed().as_secs()
        };
        assert_eq!(tokio::join!(record_progress, measure_wait).1, 260);
    }
}
