//! Lets rounds continue without an upload whose only copy is on an unreachable replica. Silence is no proof of a loss,
//! so the upload stays pending, and joins the next open round when that replica returns.

use std::time::Duration;

use futures::FutureExt;
use pessimist_ledger::{Command, Queries, RoundStatus};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_types::{Receipt, SiteId};

use super::Driver;
use crate::error::Result;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The most uploads in one log entry.
const MAX_COMMAND_UPLOAD_COUNT: usize = 4096;

fn list_upload_keys(receipts: &[Receipt]) -> Vec<(SiteId, u64)> {
    receipts.iter().map(|receipt| (receipt.site.clone(), receipt.round)).collect()
}

impl Driver {
    /// Waits until `round` counts uploads for which it must not wait, and returns them.
    pub(super) async fn find_unreachable_uploads(&self, round: u64) -> Result<Vec<Receipt>> {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let hashes = self.get_collector(&self.get_round(round)?).await?.list_unfetched_hashes();
            if hashes.is_empty() {
                continue;
            }
            let mut receipts = Vec::new();
            for receipt in self.list_round_receipts(round)?.into_iter().filter(|receipt| hashes.contains(&receipt.hash))
            {
                let blob = self.coordinator.read_ledger(|ledger| ledger.get_blob(receipt.hash))?;
                if blob.is_some_and(|blob| self.coordinator.replicator.can_omit_holders(&blob.holders)) {
                    receipts.push(receipt);
                }
            }
            if !receipts.is_empty() {
                return Ok(receipts);
            }
        }
    }

    pub(super) async fn defer_uploads(&self, receipts: Vec<Receipt>) -> Result<()> {
        tracing::warn!(upload_count = receipts.len(), "the round continues without uploads on an unreachable replica");
        for chunk in receipts.chunks(MAX_COMMAND_UPLOAD_COUNT) {
            self.commit_command(Command::DeferUploads { uploads: list_upload_keys(chunk) }).await?;
        }
        // A site does not train for the round that its pending upload targets.
        let Some(round) = receipts.iter().map(|receipt| receipt.target_round).max() else { return Ok(()) };
        match self.plan_refusal(round, "an upload of its quorum is on an unreachable replica")? {
            Some(refusal) => self.commit_command(refusal).await,
            None => Ok(()),
        }
    }

    /// Resumes each deferred upload once a node has scored it, or has found it lost or invalid.
    pub(super) async fn resume_scored_uploads(&self) {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if let Err(error) = self.propose_resumptions().await {
                tracing::debug!(%error, "cannot resume the deferred uploads");
            }
        }
    }

    async fn propose_resumptions(&self) -> Result<()> {
        let (state, mut receipts) =
            self.coordinator.read_ledger(|ledger| Ok((ledger.get_state()?, ledger.list_deferred_uploads()?)))?;
        let Some(round) = state.active_round.filter(|_| !receipts.is_empty()) else { return Ok(()) };
        let round = self.get_round(round)?;
        if round.status != RoundStatus::Open {
            return Ok(());
        }
        let collector = self.get_collector(&round).await?;
        receipts.retain(|receipt| {
            tokio::task::coop::unconstrained(collector.request_scores(receipt)).now_or_never().is_some()
        });
        for chunk in receipts.chunks(MAX_COMMAND_UPLOAD_COUNT) {
            self.commit_command(Command::ResumeUploads { uploads: list_upload_keys(chunk), now_ms: get_now_ms() })
                .await?;
        }
        Ok(())
    }
}
