//! Detects a task directory, or a temporary directory for its command, that does not answer, such as a share without its
//! server. No timeout can end such a call.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pessimist_protocol::wire::ErrorCode;
use pessimist_task::Task;
use tokio::sync::watch;

use crate::error::{Error, Result};
use crate::installed_task::read_installed_task;
use crate::state::Coordinator;

const PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// The limit for each file operation of a probe, so that a large directory on a slow share does not count as hung.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(8);

/// Repeats the file operations of a run of the installed task. Their errors are reported to whoever needs the file.
/// `progress` holds the directory of the current operation.
fn probe_directory(directory: &Path, progress: watch::Sender<PathBuf>) {
    let Some(task) = read_installed_task(directory).ok().and_then(|text| Task::parse_toml(&text).ok()) else { return };
    // Only a command depends on the directory's other entries, any of which can be another mount.
    let entries =
        task.reference.command.as_ref().and_then(|_| fs::read_dir(directory).ok()).into_iter().flatten().flatten();
    for path in entries.map(|entry| entry.path()).chain(task.reference.log.map(|log| directory.join(log))) {
        progress.send_replace(directory.into());
        fs::metadata(path).ok();
    }
    if task.reference.command.is_some() {
        progress.send_replace(std::env::temp_dir());
        tempfile::tempfile().ok();
    }
}

pub async fn probe_task_directory_periodically(coordinator: Arc<Coordinator>) {
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let directory = coordinator.config.task_directory.clone();
        let (sender, mut progress) = watch::channel(directory.clone());
        tokio::task::spawn_blocking(move || probe_directory(&directory, sender));
        loop {
            match tokio::time::timeout(OPERATION_TIMEOUT, progress.changed()).await {
                Ok(Ok(())) => {}
                // The probe has ended.
                Ok(Err(_)) => break,
                Err(_) => drop(coordinator.hung_directory.send_replace(Some(progress.borrow().clone()))),
            }
        }
        coordinator.hung_directory.send_replace(None);
    }
}

fn describe_hung_directory(directory: &Path) -> String {
    format!(
        "the directory {}, which the task needs, has not answered within {OPERATION_TIMEOUT:?}",
        directory.display()
    )
}

impl Coordinator {
    pub fn find_task_directory_fault(&self) -> Option<String> {
        self.hung_directory.borrow().as_deref().map(describe_hung_directory)
    }

    /// Runs `operation`, which reads the task directory on other threads. While the directory hangs, it is abandoned or
    /// not started, so that the client tries another node and no further thread blocks.
    pub async fn use_task_directory<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let mut hung_directory = self.hung_directory.subscribe();
        tokio::select! {
            biased;
            Ok(directory) = hung_directory.wait_for(Option::is_some) => {
                let message = directory.as_deref().map(describe_hung_directory).unwrap_or_default();
                Err(Error::new(ErrorCode::Unavailable, message))
            }
            result = operation => result,
        }
    }
}
