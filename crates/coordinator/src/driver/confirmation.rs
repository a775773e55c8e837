//! Confirms that the baselines which a candidate has passed still hold under the reference command (P5).
//!
//! No watch of files covers all of a command's inputs, such as subdirectories, installed packages or a database.

use std::sync::Arc;

use anyhow::Context;
use pessimist_check::ReferenceCheck;
use pessimist_ledger::{Baselines, Queries, check_gate, is_within_tolerance};

use super::Driver;

impl Driver {
    /// Scores the baseline versions again, and outdates `check` if the candidate's `score` passes only their earlier scores.
    pub(super) async fn confirm_baselines(
        &self,
        check: &Arc<ReferenceCheck>,
        baselines: &Baselines,
        score: f64,
    ) -> anyhow::Result<()> {
        if !check.is_command() || check.is_outdated() || check_gate(score, baselines).is_err() {
            return Ok(());
        }
        let state = self.coordinator.read_ledger(|ledger| ledger.get_state())?;
        let versions =
            [state.latest_version, state.best_version.filter(|_| state.best_version != state.latest_version)];
        for (version, earlier_score) in versions.into_iter().zip([baselines.previous_score, baselines.best_score]) {
            let Some(version) = version.filter(|_| is_within_tolerance(score, earlier_score)) else { break };
            let current_score = (self.score_version(check, version).await)
                .with_context(|| format!("cannot score version {version} again"))?;
            if !is_within_tolerance(score, current_score) {
                return check.record_unwatched_change().with_context(|| {
                    format!("the reference command scored version {version} {earlier_score}, and now {current_score}")
                });
            }
            // An unchanged command needs only one further call.
            if current_score == earlier_score {
                break;
            }
        }
        Ok(())
    }
}
