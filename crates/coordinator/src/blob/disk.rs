//! Whether the disk takes writes, from the blob store's own operations and a periodic probe.

use std::io::Write;
use std::time::{Duration, Instant};

use pessimist_protocol::runtime::run_blocking;

use super::{BlobError, BlobStore};

const PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// How long a failure is reported, and how long a probe may take. It spans two probes.
const FAULT_DURATION: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, PartialEq)]
pub enum DiskFault {
    Full,
    Failing { cause: String },
}

#[derive(Default)]
pub(super) struct DiskHistory {
    last_fault: Option<(Instant, DiskFault)>,
    probe_started_at: Option<Instant>,
    error_count: u64,
}

impl BlobStore {
    /// Runs a blocking file operation, and records its failure.
    pub(super) async fn run_file_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> Result<T, BlobError> + Send + 'static,
    ) -> Result<T, BlobError> {
        run_blocking(operation).await.inspect_err(|error| {
            let mut history = self.0.disk_history.lock();
            let fault = match error {
                BlobError::DiskFull => DiskFault::Full,
                BlobError::Io(cause) => DiskFault::Failing { cause: cause.to_string() },
                _ => return,
            };
            if history.last_fault.as_ref().is_none_or(|(time, _)| time.elapsed() > FAULT_DURATION) {
                tracing::warn!(%error, "a file operation failed");
            }
            history.error_count += u64::from(fault != DiskFault::Full);
            history.last_fault = Some((Instant::now(), fault));
        })
    }

    /// Returns how many file operations have failed for another cause than a full disk.
    pub fn get_error_count(&self) -> u64 {
        self.0.disk_history.lock().error_count
    }

    pub fn find_disk_fault(&self) -> Option<DiskFault> {
        if self.measure_free_bytes().is_ok_and(|free_bytes| free_bytes <= self.0.reserved_bytes) {
            return Some(DiskFault::Full);
        }
        let history = self.0.disk_history.lock();
        if history.probe_started_at.is_some_and(|time| time.elapsed() > FAULT_DURATION) {
            return Some(DiskFault::Failing { cause: format!("a write has not finished after {FAULT_DURATION:?}") });
        }
        history.last_fault.clone().filter(|(time, _)| time.elapsed() <= FAULT_DURATION).map(|(_, fault)| fault)
    }

    /// Finds a failing disk between runs, when nothing else writes.
    pub async fn probe_disk_periodically(self) {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let directory = self.0.staging_directory.clone();
            self.0.disk_history.lock().probe_started_at = Some(Instant::now());
            let probe = self.run_file_operation(move || {
                let mut file = tempfile::NamedTempFile::new_in(directory)?;
                file.write_all(&[0; 4096])?;
                Ok(file.as_file().sync_data()?)
            });
            probe.await.ok();
            self.0.disk_history.lock().probe_started_at = None;
        }
    }
}
