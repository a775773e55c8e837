//! Runs the archive's writer, gives it the blobs that log entries name, and records the witnesses of its outages.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pessimist_consensus::BlobSource;
use pessimist_ledger::{ArchiveOutageQueries, Command, MISSING_WITNESSES_DETAIL, RecoveryCommand};
use pessimist_protocol::wire::ErrorCode;
use pessimist_types::Hash;

use crate::blob::BlobKey;
use crate::error::Error;
use crate::state::Coordinator;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long one request waits for the witnesses. With the client's retries, that outlasts a site's long poll.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(5);

impl BlobSource for Coordinator {
    /// A blob counts as lost if a majority of the voters has no copy, since a majority has stored it.
    fn load_blob(&self, hash: Hash) -> BoxFuture<'_, Result<Option<Bytes>, String>> {
        let key = BlobKey::for_version(hash);
        async move {
            if let Ok(blob) = self.blobs.read_blob(key, &self.read_buffers).await {
                return Ok(Some(blob.bytes));
            }
            // A new leader cannot read its ledger before it has archived its predecessor's last entries.
            let voters = self.consensus.get_status().get_voters();
            let download_blob = |peer: Arc<crate::peers::Peer>| async move { peer.download_blob(key).await };
            let mut replies: FuturesUnordered<_> =
                voters.iter().map(|voter| download_blob(self.peers.get_member_peer(voter))).collect();
            let mut causes = Vec::new();
            while let Some(reply) = replies.next().await {
                match reply {
                    Ok(bytes) if Hash::digest_bytes(&bytes) == hash => return Ok(Some(bytes)),
                    reply => causes.extend(reply.err()),
                }
            }
            if 2 * causes.iter().filter(|cause| cause.get_code() == ErrorCode::NotFound).count() > voters.len() {
                return Ok(None);
            }
            Err(Error::from_causes(ErrorCode::Unavailable, &format!("cannot get blob {hash}"), &causes).to_string())
        }
        .boxed()
    }
}

impl Coordinator {
    /// During an outage of the archive, it also waits for the witnesses, which get the announcement with their next poll.
    pub async fn announce_experiment(&self) -> Result<(), Error> {
        self.propose_command(Command::Recovery(RecoveryCommand::AnnounceExperiment)).await?;
        let witnesses = self.wait_for_ledger(|ledger| Ok(!ledger.lacks_outage_witnesses()?));
        let result = tokio::time::timeout(WITNESS_TIMEOUT, witnesses).await;
        result.map_err(|_| Error::new(ErrorCode::Unavailable, MISSING_WITNESSES_DETAIL))
    }
}

pub async fn maintain_archive(coordinator: Arc<Coordinator>) {
    let attach_first_archive = async {
        let Some(location) = &coordinator.config.initial_archive else { return };
        while coordinator.consensus.attach_first_archive(location).await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    };
    let maintain_archive = coordinator.consensus.maintain_archive(&*coordinator);
    tokio::join!(attach_first_archive, maintain_archive, confirm_outage_witnesses(&coordinator));
}

/// Proposes the witnesses in batches. The next poll of each site repeats a confirmation that fails.
async fn confirm_outage_witnesses(coordinator: &Coordinator) {
    let mut witnesses = coordinator.outage_witnesses.subscribe();
    while witnesses.wait_for(|witnesses| !witnesses.is_empty()).await.is_ok() {
        let decision_indexes = coordinator.outage_witnesses.send_replace(Default::default());
        let command = Command::Recovery(RecoveryCommand::ConfirmOutageWitnesses { decision_indexes });
        if let Err(error) = coordinator.propose_command(command).await {
            tracing::debug!(%error, "cannot record the witnesses of the archive's outage");
        }
    }
}
