//! Keeps, beside the node's key, what must outlive its data directory and apply while the ledger is unreadable.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pessimist_files::{PUBLIC_MODE, write_atomically};
use pessimist_ledger::{Command, Queries};
use pessimist_protocol::pki::{Identity, Role};

use crate::CoordinatorConfig;
use crate::error::Result;
use crate::state::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MARKER_FILE: &str = "joined.txt";
const MARKER_TEXT: &str =
    "This node has been in a cluster, so it ignores --bootstrap. Delete this file to start anew.\n";

/// The file that keeps `--bootstrap` from creating an empty cluster after the loss of every data directory.
pub fn get_joined_marker_path(config: &CoordinatorConfig) -> PathBuf {
    config.credentials_directory.join(MARKER_FILE)
}

pub fn write_joined_marker(credentials_directory: &Path) -> std::io::Result<()> {
    write_atomically(&credentials_directory.join(MARKER_FILE), MARKER_TEXT.as_bytes(), PUBLIC_MODE)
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
    if !get_joined_marker_path(&coordinator.config).exists()
        && let Err(error) = write_joined_marker(&coordinator.config.credentials_directory)
    {
        tracing::warn!(%error, "cannot record that the node has joined a cluster, so omit --bootstrap from later starts");
    }
    loop {
        // A recovery can take the ledger back to before a revocation.
        for identity in coordinator.copy_revocations().unwrap_or_default() {
            coordinator.propose_command(Command::RevokeIdentity { identity }).await.ok();
        }
        // A recovery can learn that one of its replicas was revoked after the backup.
        let status = coordinator.consensus.get_status();
        for member in status.members.iter().filter(|_| status.is_leader()) {
            if coordinator.credentials.is_revoked(&Identity::new(Role::Node, &member.peer.name))
                && let Err(error) = coordinator.consensus.remove_node(&member.peer.name).await
            {
                tracing::debug!(%error, "cannot remove a revoked node yet");
            }
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
