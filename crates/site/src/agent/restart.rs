//! Ends the agent when the files that it read at its start are replaced, since its state describes those files.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::runtime::run_blocking;

use super::directory_snapshot::DirectorySnapshot;
use crate::directory_id::{DirectoryIdentity, DirectoryState};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A restart initializes a new directory, so it waits for a disk to return or a removal to end. Meanwhile the agent
/// runs no step and installs nothing.
const INCOMPLETE_DIRECTORY_TIMEOUT: Duration = Duration::from_secs(30);

/// The caller must start the agent again in a new process, because a training thread of this one may still write.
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
    let stored = load_stored_credentials(credentials);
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

pub(super) async fn watch_directory(
    identity: &DirectoryIdentity,
    mut snapshot: DirectorySnapshot,
    credentials: &Credentials,
) -> RestartRequired {
    let mut incomplete_since = None;
    loop {
        let state = identity.read_state();
        snapshot.update_contents(matches!(state, Ok(DirectoryState::Current)));
        match state {
            Ok(DirectoryState::Current) => incomplete_since = None,
            // No new process could start, and only this one can keep a withdrawal until the disk returns.
            Ok(DirectoryState::Incomplete) if load_stored_credentials(credentials).is_none() => incomplete_since = None,
            Ok(DirectoryState::Incomplete)
                if incomplete_since.get_or_insert_with(Instant::now).elapsed() < INCOMPLETE_DIRECTORY_TIMEOUT => {}
            Ok(_) => {
                let result = snapshot.rebuild_deleted_directory();
                result.unwrap_or_else(|error| tracing::warn!("cannot rebuild data_directory: {error:#}"));
                return RestartRequired::DirectoryReplaced;
            }
            // An unreadable directory is not a replaced one, and the tasks that need it report it.
            Err(_) => {}
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
