//! Keeps, beside the node's key, what must outlive its data directory and apply while the ledger is unreadable.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pessimist_files::{PUBLIC_MODE, write_atomically};
use pessimist_ledger::{Command, Queries};

use crate::CoordinatorConfig;
use crate::error::Result;
use crate::state::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MARKER_TEXT: &str =
    "This node has been in a cluster, so it ignores --bootstrap. Delete this file to start anew.\n";

/// The file that keeps `--bootstrap` from creating an empty cluster after the loss of every data directory.
pub fn get_joined_marker_path(config: &CoordinatorConfig) -> PathBuf {
    config.credentials_directory.join("joined.txt")
}

impl Coordinator {
    /// Adds the ledger's revoked identities to the credentials, and returns those that the ledger lacks.
    pub fn copy_revocations(&self) -> Result<Vec<String>> {
        let recorded = self.read_ledger(|ledger| ledger.list_revoked_identities())?;
        let known = self.credentials.list_revoked_identities().into_iter();
        let missing = known.filter(|identity| !recorded.contains(identity)).collect();
        if let Err(error) = self.credentials.add_revoked_identities(recorded) {
            tracing::warn!(%error, "cannot store the revoked identities");
        }
        Ok(missing)
    }
}

pub async fn maintain_credentials(coordinator: Arc<Coordinator>) {
    coordinator.wait_for_ledger(|_| Ok(true)).await;
    let path = get_joined_marker_path(&coordinator.config);
    if !path.exists()
        && let Err(error) = write_atomically(&path, MARKER_TEXT.as_bytes(), PUBLIC_MODE)
    {
        tracing::warn!(%error, "cannot record that the node has joined a cluster");
    }
    loop {
        // A restore takes the ledger back to before a revocation.
        for identity in coordinator.copy_revocations().unwrap_or_default() {
            coordinator.propose_command(Command::RevokeIdentity { identity }).await.ok();
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
