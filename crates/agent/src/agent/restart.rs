//! Ends the agent when the files that it read at its start are replaced, since its state describes those files.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::runtime::run_blocking;
use pessimist_site_store::HISTORY_FILE;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The wait for a disk to return or a removal to end, before a restart begins a new history. Meanwhile the agent runs
/// no step and installs nothing.
const INCOMPLETE_DIRECTORY_TIMEOUT: Duration = Duration::from_secs(30);

/// The caller must start the agent again, but only after its training threads have ended, because they may still write.
#[derive(Debug, thiserror::Error)]
pub enum RestartRequired {
    #[error("data_directory was removed or replaced")]
    DirectoryReplaced,
    #[error("the site was enrolled again")]
    KeyReplaced,
}

/// `enrol` holds this lock from its request until it has stored the new credentials.
pub fn lock_credentials(directory: &Path) -> anyhow::Result<File> {
    let lock_directory = || File::open(directory).and_then(|file| file.lock().map(|()| file));
    lock_directory().with_context(|| format!("cannot lock {}", directory.display()))
}

fn load_stored_credentials(credentials: &Credentials) -> Option<Credentials> {
    Credentials::load_directory(credentials.get_directory()?).ok()
}

fn has_other_stored_key(credentials: &Credentials) -> bool {
    // Parsing the credentials every second would be costly for a host of many sites.
    let stored = credentials.has_other_key_file().then(|| load_stored_credentials(credentials)).flatten();
    stored.is_some_and(|stored| stored.get_certificate_info().key_hash != credentials.get_certificate_info().key_hash)
}

/// Waits for an enrolment in progress, which invalidates the old key before it stores the new one.
pub(super) async fn is_key_replaced(credentials: &Credentials) -> bool {
    let credentials = credentials.clone();
    let result = run_blocking(move || {
        let directory = credentials.get_directory().context("the credentials are not stored")?;
        let _lock = lock_credentials(directory)?;
        anyhow::Ok(has_other_stored_key(&credentials))
    });
    result.await.unwrap_or(false)
}

pub(super) async fn watch_credentials(credentials: &Credentials) -> RestartRequired {
    // The first test takes no lock, so that a paused agent does not block `enrol`.
    while !(has_other_stored_key(credentials) && is_key_replaced(credentials).await) {
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
    RestartRequired::KeyReplaced
}

/// The history that the agent has opened. The agent keeps it open, so its inode is not reused.
pub(super) struct OpenHistory {
    path: PathBuf,
    inode: (u64, u64),
    /// An earlier copy that was written in place has the same inode, but is shorter.
    length: Arc<AtomicU64>,
}

impl OpenHistory {
    pub(super) fn new(data_directory: &Path, length: Arc<AtomicU64>) -> anyhow::Result<Self> {
        let path = data_directory.join(HISTORY_FILE);
        let metadata = path.metadata().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { path, inode: (metadata.dev(), metadata.ino()), length })
    }

    fn is_current(&self) -> std::io::Result<bool> {
        // It is read before the file, which the agent may extend meanwhile.
        let expected_length = self.length.load(Ordering::SeqCst);
        let metadata = self.path.metadata()?;
        Ok((metadata.dev(), metadata.ino()) == self.inode && metadata.len() >= expected_length)
    }

    pub(super) fn ensure_current(&self) -> anyhow::Result<()> {
        let is_current = self.is_current().with_context(|| format!("cannot read {}", self.path.display()))?;
        ensure!(is_current, RestartRequired::DirectoryReplaced);
        Ok(())
    }

    pub(super) async fn wait_for_replacement(&self, credentials: &Credentials) -> RestartRequired {
        let mut missing_since = None;
        loop {
            match self.is_current() {
                Ok(false) => return RestartRequired::DirectoryReplaced,
                // Without credentials no new process could start.
                Err(error) if error.kind() == ErrorKind::NotFound && load_stored_credentials(credentials).is_some() => {
                    if missing_since.get_or_insert_with(Instant::now).elapsed() >= INCOMPLETE_DIRECTORY_TIMEOUT {
                        return RestartRequired::DirectoryReplaced;
                    }
                }
                // An unreadable directory is not a replaced one, and the tasks that need it report it.
                _ => missing_since = None,
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}
