//! Ends a restore in a state from which a run can start.
//!
//! A model is on only f+1 disks at first, so the restored ledger can name one that no surviving node has.

use pessimist_ledger::{Command, Hash, Queries, describe_restore_gap};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::ErrorCode;

use crate::error::Result;
use crate::state::Coordinator;

impl Coordinator {
    /// Returns the command that ends the restore.
    pub async fn prepare_restore_finish(&self, force: bool) -> Result<Command> {
        self.require_own_version()?;
        while let Some(hash) = self.find_lost_model(force).await? {
            tracing::error!(%hash, "no node has a model that the restored ledger names");
            self.propose_command(Command::ForgetModel { hash }).await?;
        }
        Ok(Command::FinishRestore { force, now_ms: get_now_ms() })
    }

    /// Returns the latest or the best model if every node answers that it has no copy. A silent node is an error even
    /// with `force`, since the sweep deletes the copies of a forgotten model.
    async fn find_lost_model(&self, force: bool) -> Result<Option<Hash>> {
        let state = self.read_ledger(|ledger| ledger.get_state())?;
        let Some(restore) = &state.restore else { return Ok(None) };
        // A site that has not reported may still supply the model.
        if !force && self.read_ledger(|ledger| describe_restore_gap(ledger, restore))?.is_some() {
            return Ok(None);
        }
        for version in state.latest_version.into_iter().chain(state.best_version) {
            let hash = self.get_version(version)?.manifest.model_hash;
            if self.read_ledger(|ledger| ledger.get_blob(hash))?.is_none() {
                continue;
            }
            match self.load_version_blob(hash).await {
                Ok(_) => {}
                Err(error) if error.get_code() == ErrorCode::NotFound => return Ok(Some(hash)),
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
