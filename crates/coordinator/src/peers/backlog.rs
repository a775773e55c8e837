//! Tells a slow peer from a saturated link, on which a second copy would only delay all others.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// A copy is overdue when it has taken this many times as long as the copies to an alternative node.
const OVERDUE_DURATION_RATIO: u32 = 3;
/// How long the duration of a peer's last copy predicts the next. A penalized peer gets no copy for as long, and its
/// empty backlog must not make it seem fast.
const LAST_DURATION_LIFETIME: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The unacknowledged copies to one peer.
#[derive(Default)]
pub struct CopyBacklog {
    start_times: Mutex<BTreeSet<(Instant, u64)>>,
    next_number: AtomicU64,
    /// The start and the end of the copy that was last acknowledged, failed or cancelled.
    last_copy: Mutex<Option<(Instant, Instant)>>,
}

/// Counts in the backlog until it is dropped.
pub struct PendingCopy<'a> {
    backlog: &'a CopyBacklog,
    entry: (Instant, u64),
}

impl CopyBacklog {
    pub fn add_copy(&self) -> PendingCopy<'_> {
        let entry = (Instant::now(), self.next_number.fetch_add(1, Ordering::Relaxed));
        self.start_times.lock().insert(entry);
        PendingCopy { backlog: self, entry }
    }

    fn estimate_copy_duration(&self) -> Duration {
        let oldest_age = self.start_times.lock().first().map(|(start, _)| start.elapsed());
        let last_copy = self.last_copy.lock().filter(|(_, end)| end.elapsed() < LAST_DURATION_LIFETIME);
        oldest_age.max(last_copy.map(|(start, end)| end - start)).unwrap_or_default()
    }
}

impl Drop for PendingCopy<'_> {
    fn drop(&mut self) {
        self.backlog.start_times.lock().remove(&self.entry);
        *self.backlog.last_copy.lock() = Some((self.entry.0, Instant::now()));
    }
}

/// Returns after at least `hedge_delay`, once one of `alternatives` would probably finish sooner than a copy that
/// started with this call. Without alternatives, it returns after `hedge_delay`.
///
/// Returns false if the last copy to `target` was timely. Then only one connection has stalled, and moving all sites to
/// nodes without their patches' bases would multiply the traffic.
pub async fn wait_until_overdue(hedge_delay: Duration, target: &CopyBacklog, alternatives: Vec<&CopyBacklog>) -> bool {
    let start = Instant::now();
    sleep(hedge_delay).await;
    let estimate_least_duration = || alternatives.iter().map(|backlog| backlog.estimate_copy_duration()).min();
    while estimate_least_duration().is_some_and(|duration| duration * OVERDUE_DURATION_RATIO > start.elapsed()) {
        sleep(CHECK_INTERVAL).await;
    }
    target
        .last_copy
        .lock()
        .is_none_or(|(last_start, last_end)| last_start <= start || last_end - last_start >= hedge_delay)
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Each alternative takes one copy after another for 20 s, and needs the given seconds for each.
    async fn measure_overdue_seconds(copy_seconds: &[u64]) -> u64 {
        let (backlogs, start) = (Vec::from_iter(copy_seconds.iter().map(|_| CopyBacklog::default())), Instant::now());
        let send_copies = backlogs.iter().zip(copy_seconds).map(async |(backlog, &seconds)| {
            while start.elapsed().as_secs() < 20 {
                let _copy = backlog.add_copy();
                sleep(Duration::from_secs(seconds)).await;
            }
        });
        let measure_wait = async {
            wait_until_overdue(Duration::from_secs(2), &CopyBacklog::default(), backlogs.iter().collect()).await;
            start.elapsed().as_secs()
        };
        tokio::join!(join_all(send_copies), measure_wait).1
    }

    #[tokio::test(start_paused = true)]
    async fn late_copy_is_overdue_only_if_an_alternative_is_faster() {
        for (copy_seconds, expected) in [(&[][..], 2), (&[1], 3), (&[5], 15), (&[20], 30), (&[20, 1], 3)] {
            assert_eq!(measure_overdue_seconds(copy_seconds).await, expected, "{copy_seconds:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn node_is_slow_unless_a_later_copy_has_overtaken_the_overdue_one() {
        for (later_copy_seconds, expected) in [(1, false), (9, true)] {
            let target = CopyBacklog::default();
            drop(target.add_copy());
            let send_later_copy = async {
                sleep(CHECK_INTERVAL).await;
                let _copy = target.add_copy();
                sleep(Duration::from_secs(later_copy_seconds)).await;
            };
            let is_slow = wait_until_overdue(Duration::from_secs(2), &target, Vec::new());
            assert_eq!(tokio::join!(is_slow, send_later_copy).0, expected);
        }
    }
}
