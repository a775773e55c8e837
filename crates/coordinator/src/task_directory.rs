//! Detects a task directory that does not answer, such as a share without its server. No timeout can end such a call.

use std::fs;
use std::path::Path;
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
fn probe_directory(directory: &Path, progress: watch::Sender<()>) {
    let Some(task) = read_installed_task(directory).ok().and_then(|text| Task::parse_toml(&text).ok()) else { return };
    // Only a command depends on the directory's other entries, any of which can be another mount.
    let entries = task.reference.command.and_then(|_| fs::read_dir(directory).ok()).into_iter().flatten().flatten();
    for path in entries.map(|entry| entry.path()).chain(task.reference.log.map(|log| directory.join(log))) {
        progress.send_replace(());
        fs::metadata(path).ok();
    }
}

pub async fn probe_task_directory_periodically(coordinator: Arc<Coordinator>) {
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let (directory, (sender, mut progress)) = (coordinator.config.task_directory.clone(), watch::channel(()));
        tokio::task::spawn_blocking(move || probe_directory(&directory, sender));
        loop {
            match tokio::time::timeout(OPERATION_TIMEOUT, progress.changed()).await {
                Ok(Ok(())) => {}
                // The probe has ended.
                Ok(Err(_)) => break,
                Err(_) => drop(coordinator.is_task_directory_hung.send_replace(true)),
            }
        }
        coordinator.is_task_directory_hung.send_replace(false);
    }
}

impl Coordinator {
    fn describe_hung_task_directory(&self) -> String {
        format!(
            "the task directory {} has not answered within {OPERATION_TIMEOUT:?}",
            self.config.task_directory.display()
        )
    }

    pub fn find_task_directory_fault(&self) -> Option<String> {
        self.is_task_directory_hung.borrow().then(|| self.describe_hung_task_directory())
    }

    /// Runs `operation`, which reads the task directory on other threads. While the directory hangs, it is abandoned or
    /// not started, so that the client tries another node and no further thread blocks.
    pub async fn use_task_directory<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let mut is_hung = self.is_task_directory_hung.subscribe();
        tokio::select! {
            biased;
            _ = is_hung.wait_for(|is_hung| *is_hung) => {
                Err(Error::new(ErrorCode::Unavailable, self.describe_hung_task_directory()))
            }
            result = operation => result,
        }
    }
}
