//! Whether and how fast the disk takes writes, from the blob store's own operations and a periodic probe.

use std::collections::VecDeque;
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use pessimist_protocol::runtime::run_blocking;

use super::{BlobError, BlobStore};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a finished probe counts toward the latency.
const LATENCY_WINDOW: Duration = Duration::from_secs(3);
/// How long a failure is reported, and how long a probe may take.
const FAULT_DURATION: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, PartialEq)]
pub enum DiskFault {
    Full,
    Failing { cause: String },
}

#[derive(Default)]
pub(super) struct DiskHistory {
    last_failure: Option<(Instant, String)>,
    last_full_at: Option<Instant>,
    /// From the latest probe, since `statvfs` blocks on a network volume whose server hangs.
    free_bytes: Option<u64>,
    /// Whether the disk has been full since a probe at which no reference check had files on it.
    is_full_without_checks: bool,
    probe_started_at: Option<Instant>,
    /// When each recent probe ended, and its duration.
    probes: VecDeque<(Instant, Duration)>,
    error_count: u64,
}

impl DiskHistory {
    /// A running probe can still take any time, so it gives the minimum only if no other has ended lately.
    fn find_latency_range(&self, now: Instant) -> Option<RangeInclusive<Duration>> {
        let running = self.probe_started_at.map(|start| now - start);
        let recent = self.probes.iter().filter(|(end, _)| now - *end <= LATENCY_WINDOW).map(|&(_, duration)| duration);
        Some(recent.clone().min().or(running)?..=recent.chain(running).max()?)
    }

    fn finish_probe(&mut self, now: Instant) {
        self.probes.retain(|(end, _)| now - *end <= LATENCY_WINDOW);
        self.probes.extend(self.probe_started_at.take().map(|start| (now, now - start)));
    }

    fn record_fullness(&mut self, is_full: bool, has_check_files: bool) {
        self.is_full_without_checks = is_full && (self.is_full_without_checks || !has_check_files);
    }

    fn find_recent_fault(&self) -> Option<DiskFault> {
        let is_recent = |time: &Instant| time.elapsed() <= FAULT_DURATION;
        let failure = self.last_failure.clone().filter(|(time, _)| is_recent(time));
        let full_fault = self.last_full_at.filter(is_recent).map(|_| DiskFault::Full);
        failure.map(|(_, cause)| DiskFault::Failing { cause }).or(full_fault)
    }
}

impl BlobStore {
    /// Runs a blocking file operation, and records its failure.
    pub(super) async fn run_file_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> Result<T, BlobError> + Send + 'static,
    ) -> Result<T, BlobError> {
        run_blocking(operation).await.inspect_err(|error| {
            let mut history = self.0.disk_history.lock();
            let recent_fault = history.find_recent_fault();
            match error {
                BlobError::DiskFull => history.last_full_at = Some(Instant::now()),
                BlobError::Io(cause) => {
                    history.error_count += 1;
                    // The first cause stays while failures continue, so that successive health reports agree.
                    let cause = match &recent_fault {
                        Some(DiskFault::Failing { cause }) => cause.clone(),
                        _ => cause.to_string(),
                    };
                    history.last_failure = Some((Instant::now(), cause));
                }
                _ => return,
            }
            if recent_fault.is_none() {
                tracing::warn!(%error, "a file operation failed");
            }
        })
    }

    /// Returns how many file operations have failed for another cause than a full disk.
    pub fn get_error_count(&self) -> u64 {
        self.0.disk_history.lock().error_count
    }

    /// Returns the free space at the latest probe, without a system call.
    pub fn get_free_bytes(&self) -> Option<u64> {
        self.0.disk_history.lock().free_bytes
    }

    /// Returns the shortest and the longest time that a small durable write has taken in the last seconds.
    pub fn find_latency_range(&self) -> Option<RangeInclusive<Duration>> {
        self.0.disk_history.lock().find_latency_range(Instant::now())
    }

    pub(super) fn record_free_bytes(&self) {
        let free_bytes = self.measure_free_bytes().ok();
        self.0.disk_history.lock().free_bytes = free_bytes;
    }

    /// Never blocks. `Failing` takes precedence, since a leader keeps its role on a disk that is only full.
    pub fn find_disk_fault(&self) -> Option<DiskFault> {
        let history = self.0.disk_history.lock();
        if history.probe_started_at.is_some_and(|time| time.elapsed() > FAULT_DURATION) {
            return Some(DiskFault::Failing { cause: format!("a write has not finished after {FAULT_DURATION:?}") });
        }
        let is_full = history.free_bytes.is_some_and(|free_bytes| free_bytes <= self.0.reserved_bytes);
        history.find_recent_fault().or(is_full.then_some(DiskFault::Full))
    }

    /// Never blocks. A reference check's own files do not count, since they would fill every leader's disk alike.
    pub fn is_full_without_checks(&self) -> bool {
        self.0.disk_history.lock().is_full_without_checks
    }

    /// Measures the free space and makes a small durable write. Returns whether the disk is full now.
    pub async fn probe_disk(&self) -> bool {
        let store = self.clone();
        let probe = self.run_file_operation(move || {
            store.record_free_bytes();
            let mut file = tempfile::NamedTempFile::new_in(&store.0.staging_directory)?;
            file.write_all(&[0; 4096])?;
            Ok(file.as_file().sync_data()?)
        });
        matches!(probe.await, Err(BlobError::DiskFull))
            || self.get_free_bytes().is_some_and(|free_bytes| free_bytes <= self.0.reserved_bytes)
    }

    /// Finds a failing disk between runs, when nothing else writes. `scratch_directory` has the reference checks' files.
    pub async fn probe_disk_periodically(self, scratch_directory: PathBuf) {
        let has_check_files = || {
            let directory = scratch_directory.clone();
            run_blocking(move || Ok::<_, BlobError>(std::fs::read_dir(directory)?.next().is_some()))
        };
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            self.0.disk_history.lock().probe_started_at = Some(Instant::now());
            // A check can end or start during the probe.
            let had_files = has_check_files().await.unwrap_or(false);
            let is_full = self.probe_disk().await;
            let has_files = had_files || is_full && has_check_files().await.unwrap_or(false);
            let mut history = self.0.disk_history.lock();
            history.record_fullness(is_full, has_files);
            history.finish_probe(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn low_free_space_hides_neither_a_hung_probe_nor_an_io_error() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open_directory(directory.path(), u64::MAX).unwrap();
        assert_eq!(store.find_disk_fault(), Some(DiskFault::Full));

        store.0.disk_history.lock().probe_started_at = Some(Instant::now() - 2 * FAULT_DURATION);
        assert!(matches!(store.find_disk_fault(), Some(DiskFault::Failing { .. })));
        store.0.disk_history.lock().probe_started_at = None;

        let create_error = |cause| BlobError::Io(std::io::Error::other(cause));
        for error in [create_error("bad sector"), create_error("read-only file system"), BlobError::DiskFull] {
            store.run_file_operation(|| Err::<(), _>(error)).await.unwrap_err();
        }
        assert_eq!(store.find_disk_fault(), Some(DiskFault::Failing { cause: "bad sector".into() }));
    }

    #[test]
    fn minimum_latency_rises_only_after_a_window_without_a_fast_probe() {
        let (start, mut history) = (Instant::now(), DiskHistory::default());
        let to_instant = |time_ms| start + Duration::from_millis(time_ms);
        let find_range_ms = |history: &DiskHistory, time_ms| {
            history
                .find_latency_range(to_instant(time_ms))
                .map(|range| (range.start().as_millis(), range.end().as_millis()))
        };
        assert_eq!(find_range_ms(&history, 0), None);
        history.probe_started_at = Some(start);
        history.finish_probe(to_instant(2));
        history.probe_started_at = Some(to_instant(1000));
        assert_eq!(find_range_ms(&history, 3000), Some((2, 2000)));
        assert_eq!(find_range_ms(&history, 3100), Some((2100, 2100)));
        history.finish_probe(to_instant(5000));
        history.probe_started_at = Some(to_instant(6000));
        assert_eq!(find_range_ms(&history, 6001), Some((4000, 4000)));
    }

    #[test]
    fn disk_that_only_a_check_has_filled_is_not_full_without_checks() {
        let mut history = DiskHistory::default();
        for (is_full, has_check_files, expected) in
            [(true, true, false), (false, false, false), (true, false, true), (true, true, true), (false, true, false)]
        {
            history.record_fullness(is_full, has_check_files);
            assert_eq!(history.is_full_without_checks, expected);
        }
    }

    #[tokio::test]
    async fn probe_ignores_a_disk_that_was_full_a_moment_ago() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open_directory(directory.path(), 0).unwrap();
        store.run_file_operation(|| Err::<(), _>(BlobError::DiskFull)).await.unwrap_err();
        assert_eq!((store.find_disk_fault(), store.probe_disk().await), (Some(DiskFault::Full), false));
    }

    #[test]
    fn disk_status_does_not_access_the_file_system() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open_directory(directory.path(), u64::MAX).unwrap();
        directory.close().unwrap();
        assert!(store.measure_free_bytes().is_err());
        assert_eq!(store.find_disk_fault(), Some(DiskFault::Full));
    }
}
