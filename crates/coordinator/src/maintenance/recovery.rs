//! Ends a recovery in a state from which a run can start.

use pessimist_ledger::{Command, Queries, RecoveryCommand};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::ErrorCode;

use crate::error::Result;
use crate::state::Coordinator;

impl Coordinator {
    /// Returns the command that ends the recovery.
    pub async fn prepare_recovery_finish(&self, force: bool) -> Result<Command> {
        let state = self.read_ledger(|ledger| ledger.get_state())?;
        if state.restore.is_some() {
            // Without the latest model, the recovery skips numbers.
            if let Some(latest) = state.latest_version {
                self.confirm_model(latest).await?;
            }
            // The ledger forgets each unconfirmed model, so the next query returns the next best version.
            while let Some(best) =
                self.read_ledger(|ledger| ledger.find_best_version_with_model(&ledger.get_state()?))?
            {
                if self.confirm_model(best).await? {
                    break;
                }
            }
        }
        Ok(Command::Recovery(RecoveryCommand::Finish { force, now_ms: get_now_ms() }))
    }

    /// Returns false if the ledger lacks the model, which it forgets if every node answers that it has no copy.
    ///
    /// A model is on only f+1 disks at first, so a surviving disk can name one that it lacks. A silent node is an error,
    /// since the sweep deletes the copies of a forgotten model.
    async fn confirm_model(&self, version: u64) -> Result<bool> {
        let hash = self.get_version(version)?.manifest.model_hash;
        if self.read_ledger(|ledger| ledger.get_blob(hash))?.is_none() {
            return Ok(false);
        }
        match self.load_version_blob(hash).await {
            Err(error) if error.get_code() == ErrorCode::NotFound => {
                tracing::error!(%hash, "no node has a model that the recovered ledger names");
                self.propose_command(Command::Recovery(RecoveryCommand::ForgetModel { hash })).await.map(|_| false)
            }
            result => result.map(|_| true),
        }
    }
}
