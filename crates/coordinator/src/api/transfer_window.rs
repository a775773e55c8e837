//! Limits the sites' concurrent downloads and uploads to what the node sustains with short queues in its network.
//!
//! The other requests wait here, before their bytes are sent. See journal/decisions/cluster/overload.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

const MIN_SLOT_COUNT: usize = 64;
const INITIAL_SLOT_COUNT: usize = 512;
const MAX_SLOT_COUNT: usize = 4096;
/// By how much queues may lengthen the copy and the commit of an upload, unless its least latency is longer.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// The shortest time between two changes of the slot count that follow the uploads' latency.
const MIN_SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// The bounds on the factor of one change, so that one stall or one idle moment decides little.
const MIN_RESIZE_FACTOR: f64 = 0.7;
const MAX_RESIZE_FACTOR: f64 = 1.25;
/// The weight of a released slot in `WindowState::mean_hold_time`.
const HOLD_TIME_WEIGHT: f64 = 1.0 / 64.0;

pub struct TransferWindow {
    free_slots: Semaphore,
    waiter_count: AtomicUsize,
    shed_signal: Notify,
    state: Mutex<WindowState>,
}

struct WindowState {
    slot_count: usize,
    /// The slots in use beyond `slot_count`, which are not given out again.
    excess_count: usize,
    mean_hold_time: Duration,
    /// The lowest mean latency of a sample period, which stands for that without queues.
    base_latency: Duration,
    /// Only an upload that began after this time shows the effect of `slot_count`.
    period_start: Instant,
    latency_sum: Duration,
    sample_count: u32,
}

pub struct TransferSlot {
    window: Arc<TransferWindow>,
    acquired_at: Instant,
}

struct WaiterGuard<'a>(&'a AtomicUsize);

impl Default for TransferWindow {
    fn default() -> Self {
        let state = WindowState {
            slot_count: INITIAL_SLOT_COUNT,
            excess_count: 0,
            mean_hold_time: Duration::ZERO,
            base_latency: Duration::MAX,
            period_start: Instant::now(),
            latency_sum: Duration::ZERO,
            sample_count: 0,
        };
        Self {
            free_slots: Semaphore::new(INITIAL_SLOT_COUNT),
            waiter_count: AtomicUsize::new(0),
            shed_signal: Notify::new(),
            state: Mutex::new(state),
        }
    }
}

impl TransferWindow {
    /// Waits in the order of arrival. Returns `None` if `shed_waiters` has chosen the caller.
    pub async fn acquire_slot(self: &Arc<Self>) -> Option<TransferSlot> {
        if let Ok(permit) = self.free_slots.try_acquire() {
            permit.forget();
            return Some(self.create_slot());
        }
        self.waiter_count.fetch_add(1, Ordering::Relaxed);
        let _guard = WaiterGuard(&self.waiter_count);
        tokio::select! {
            biased;
            permit = self.free_slots.acquire() => permit.expect("the semaphore is never closed").forget(),
            () = self.shed_signal.notified() => return None,
        }
        Some(self.create_slot())
    }

    /// Counts work that has already arrived, even if no slot is free.
    pub fn force_slot(self: &Arc<Self>) -> TransferSlot {
        self.remove_slots(&mut self.state.lock(), 1);
        self.create_slot()
    }

    fn create_slot(self: &Arc<Self>) -> TransferSlot {
        TransferSlot { window: self.clone(), acquired_at: Instant::now() }
    }

    fn remove_slots(&self, state: &mut WindowState, count: usize) {
        state.excess_count += count - self.free_slots.forget_permits(count);
    }

    fn add_slots(&self, state: &mut WindowState, count: usize) {
        let repaid_count = count.min(state.excess_count);
        state.excess_count -= repaid_count;
        self.free_slots.add_permits(count - repaid_count);
    }

    /// Only a window that limits the load says anything about the node's capacity.
    fn resize_window(&self, state: &mut WindowState, factor: f64) {
        if self.waiter_count.load(Ordering::Relaxed) > 0 {
            let count = (state.slot_count as f64 * factor.clamp(MIN_RESIZE_FACTOR, MAX_RESIZE_FACTOR)) as usize;
            let count = count.clamp(MIN_SLOT_COUNT, MAX_SLOT_COUNT);
            let previous_count = std::mem::replace(&mut state.slot_count, count);
            self.remove_slots(state, previous_count.saturating_sub(count));
            self.add_slots(state, count.saturating_sub(previous_count));
        }
        (state.period_start, state.latency_sum, state.sample_count) = (Instant::now(), Duration::ZERO, 0);
    }

    /// For a sign of congestion other than the uploads' latency, which is absent while the sites only download.
    pub fn shrink_window(&self, factor: f64) {
        self.resize_window(&mut self.state.lock(), factor);
    }

    pub fn get_slot_count(&self) -> usize {
        self.state.lock().slot_count
    }

    /// Estimates the wait of a request that arrives now.
    pub fn estimate_wait(&self) -> Duration {
        let state = self.state.lock();
        state.mean_hold_time.mul_f64(self.waiter_count.load(Ordering::Relaxed) as f64 / state.slot_count as f64)
    }

    /// Ends the wait of the latest `1 / divisor` of the waiters.
    pub fn shed_waiters(&self, divisor: usize) {
        (0..self.waiter_count.load(Ordering::Relaxed) / divisor).for_each(|_| self.shed_signal.notify_last());
    }
}

impl TransferSlot {
    /// Ends a slot that has covered the copy and the commit of an upload. No site's own link affects that latency.
    pub fn record_latency(self) {
        let mut state = self.window.state.lock();
        if self.acquired_at < state.period_start {
            return;
        }
        state.latency_sum += self.acquired_at.elapsed();
        state.sample_count += 1;
        let latency = state.latency_sum / state.sample_count;
        // The first uploads to finish are the fastest, so a period outlasts its mean latency.
        if state.period_start.elapsed() < MIN_SAMPLE_PERIOD.max(latency * 3 / 2) {
            return;
        }
        // A latency that remains with the fewest slots has another cause, such as a slow disk, which concurrency hides.
        state.base_latency = if state.slot_count == MIN_SLOT_COUNT { latency } else { latency.min(state.base_latency) };
        let target_latency = state.base_latency + state.base_latency.max(TARGET_QUEUE_DELAY);
        // A slot also covers the site's part of a cycle, so the latency changes by more than the slot count.
        self.window.resize_window(&mut state, target_latency.div_duration_f64(latency).sqrt());
    }
}

impl Drop for TransferSlot {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.mean_hold_time =
            state.mean_hold_time.mul_f64(1.0 - HOLD_TIME_WEIGHT) + self.acquired_at.elapsed().mul_f64(HOLD_TIME_WEIGHT);
        self.window.add_slots(&mut state, 1);
    }
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::sleep_until;

    use super::*;

    /// Sends uploads through a link that serves `rate` a second in order, and then waits `delay_ms`. Returns the share
    /// of the time in which the link was used, and the longest wait in its queue during the last half of the uploads.
    async fn send_uploads(window: &Arc<TransferWindow>, rate: u32, delay_ms: u64) -> (f64, Duration) {
        let (start, service_time, upload_count) = (Instant::now(), Duration::from_secs(1) / rate, 40 * rate);
        let link_free_at = Arc::new(Mutex::new(start));
        let send_upload = |_| {
            let (window, link_free_at) = (window.clone(), link_free_at.clone());
            tokio::spawn(async move {
                let slot = window.acquire_slot().await.unwrap();
                let served_at = Instant::now().max(*link_free_at.lock());
                *link_free_at.lock() = served_at + service_time;
                let queue_delay = served_at - Instant::now();
                sleep_until(served_at + service_time + Duration::from_millis(delay_ms)).await;
                slot.record_latency();
                queue_delay
            })
        };
        let delays = join_all((0..upload_count).map(send_upload)).await.into_iter().map(Result::unwrap);
        let longest_delay = delays.skip(upload_count as usize / 2).max().unwrap();
        ((service_time * upload_count).div_duration_f64(start.elapsed()), longest_delay)
    }

    #[tokio::test(start_paused = true)]
    async fn window_fills_a_slow_or_distant_link_with_a_short_queue() {
        for (rate, delay_ms) in [(200, 20), (2000, 20), (2000, 600)] {
            let window = Arc::<TransferWindow>::default();
            let (used_share, queue_delay) = send_uploads(&window, rate, delay_ms).await;
            assert!(used_share > 0.9, "{rate} a second at {delay_ms} ms: {used_share}");
            assert!(queue_delay < Duration::from_secs(1), "{rate} a second at {delay_ms} ms: {queue_delay:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn window_recovers_when_the_latency_rises_for_another_cause() {
        let window = Arc::default();
        send_uploads(&window, 1000, 10).await;
        send_uploads(&window, 1000, 400).await;
        assert!(send_uploads(&window, 1000, 400).await.0 > 0.9);
    }

    #[tokio::test]
    async fn forced_slots_delay_the_waiters_and_the_latest_waiter_is_shed() {
        let window = Arc::<TransferWindow>::default();
        let mut slots = Vec::from_iter((0..=INITIAL_SLOT_COUNT).map(|_| window.force_slot()));
        let [mut first, mut second] = [(); 2].map(|()| Box::pin(window.acquire_slot()));
        slots.pop();
        assert!([&mut first, &mut second].into_iter().all(|waiter| waiter.now_or_never().is_none()));
        window.shed_waiters(2);
        slots.pop();
        assert_eq!([first.await.is_some(), second.await.is_some()], [true, false]);
    }
}
