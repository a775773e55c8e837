//! Gives a sealed round its inputs, and stores its results.

use std::sync::Arc;
use std::time::Instant;

use futures::future::try_join_all;
use pessimist_learn::{EvaluationStates, GlobalModel};
use pessimist_ledger::{
    Command, Manifest, Queries, ScoredVersion, SealedRound, SiteStatus, Version, is_candidate_refused,
};
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::{DriverPhase, ErrorCode};
use pessimist_round::{RoundInput, is_policy_comparable, merge_round};
use pessimist_types::SiteId;
use tokio::sync::oneshot;

use super::Driver;
use super::baselines::use_check;
use crate::error::{Error, Result};
use crate::peers::HealthCheckRequest;
use crate::run_context::RunContext;

impl Driver {
    pub(super) async fn merge_round(&self, round: u64) -> Result<Command> {
        let coordinator = &self.coordinator;
        let start = Instant::now();
        let sealed = coordinator.read_ledger(|ledger| ledger.get_sealed_round())?;
        let sealed = sealed.ok_or_else(|| Error::new(ErrorCode::Conflict, format!("round {round} is over")))?;
        let run = sealed.run.run;
        let context = coordinator.get_run_context(run).await?;
        let check = coordinator.get_reference(run).await?.check.create_scope();

        self.set_phase(DriverPhase::Scoring);
        let collector = self.get_collector(&sealed.round).await?;
        let models = self.load_compared_models(&sealed, &context).await?;
        let uploads = collector.collect_scores(&sealed.receipts).await?;
        let start = coordinator.metrics.record_phase("scoring", start);

        self.set_phase(DriverPhase::Merging);
        let evaluation_states = Arc::clone(&collector.evaluation_states);
        let revoked_sites = self.list_revoked_sites(&sealed, &evaluation_states)?;
        let (merge_check, parent) = (check.clone(), coordinator.get_version(sealed.round.base_version)?.manifest);
        let state_hash = coordinator.read_ledger(|ledger| ledger.get_state())?.merge_state;
        let (blob_sender, blob_receiver) = oneshot::channel();
        let decide_round = run_blocking(move || {
            use_check(&merge_check, |check| {
                let input = RoundInput {
                    sealed: &sealed,
                    evaluation_states: &evaluation_states,
                    uploads,
                    models: &models,
                    check,
                    revoked_sites: &revoked_sites.iter().map(SiteId::as_str).collect::<Vec<_>>(),
                };
                let mut decision = merge_round(&input);
                // The receiver is gone if the run was cancelled or the leadership lost.
                if blob_sender.send(decision.list_blobs()).is_ok() {
                    decision.check_candidate(&input);
                }
                Ok::<_, Error>(decision)
            })
        });
        // The blobs are stored during the check. Those that the ledger does not keep are never served, and are swept.
        let store_blobs = async {
            let mut files = blob_receiver.await.unwrap_or_default();
            let refusal_state = files.pop();
            self.set_phase(DriverPhase::Checking);
            let start = coordinator.metrics.record_phase("merging", start);
            let store_blob = |(bytes, base_hash)| coordinator.replicator.store_successor_blob(bytes, base_hash);
            (start, try_join_all(files.into_iter().zip([None, state_hash]).map(store_blob)).await, refusal_state)
        };
        let (decision, (start, blobs, refusal_state)) = tokio::join!(decide_round, store_blobs);
        let (mut decision, blobs) = (decision?, blobs?);
        if let Some(cause) = decision.get_check_error().filter(|_| !check.is_fleet()) {
            self.try_leadership_transfer(
                HealthCheckRequest { task: self.coordinator.task, run, model_hash: Some(blobs[0].hash) },
                None,
                cause,
            )
            .await?;
        }
        if let Some(score) = decision.get_score().filter(|_| check.is_command())
            && let Some(cause) = self.confirm_candidate_score(&check, run, &parent, blobs[0].hash, score).await?
        {
            decision.set_check_error(cause);
        }
        if let Some(scores) = decision.get_compared_scores().filter(|_| check.is_command()) {
            *scores = self.confirm_compared_scores(run, scores).await?;
        }
        let mut command = decision.into_command(&blobs, get_now_ms());
        // Few rounds are refused, and this state is as large as the other.
        if let (Command::SubmitCandidate(submission), Some(bytes)) = (&mut command, refusal_state)
            && coordinator.read_ledger(|ledger| is_candidate_refused(ledger, submission))?
        {
            submission.refusal_state = Some(coordinator.replicator.store_successor_blob(bytes, state_hash).await?);
        }
        coordinator.metrics.record_phase("checking", start);
        self.set_phase(DriverPhase::Publishing);
        Ok(command)
    }

    /// Replaces this node's `scores` by a majority's. A version without one is omitted, so that the next round scores it
    /// again.
    async fn confirm_compared_scores(&self, run: u64, scores: &[ScoredVersion]) -> Result<Vec<ScoredVersion>> {
        let mut confirmed_scores = Vec::new();
        for &ScoredVersion { version, score: own_score } in scores {
            let model_hash = self.coordinator.get_version(version)?.manifest.model_hash;
            let majority_score = self.find_majority_score(run, model_hash, own_score).await.ok().flatten();
            if majority_score != Some(own_score) {
                tracing::warn!(
                    version,
                    own_score,
                    majority_score,
                    "no majority confirms this node's score of a version"
                );
            }
            confirmed_scores.extend(majority_score.map(|score| ScoredVersion { version, score }));
        }
        Ok(confirmed_scores)
    }

    /// Returns the revoked sites whose earlier contributions would count in the merge.
    fn list_revoked_sites(&self, sealed: &SealedRound, states: &EvaluationStates) -> Result<Vec<SiteId>> {
        let is_absent =
            |site: &&str| sealed.receipts.binary_search_by_key(site, |receipt| receipt.site.as_str()).is_err();
        self.coordinator.read_ledger(|ledger| {
            let mut revoked_sites = Vec::new();
            for site in states.iterate_usable_sites().filter(is_absent).filter_map(|site| site.parse().ok()) {
                if ledger.get_site(&site)?.is_none_or(|record| record.status == SiteStatus::Revoked) {
                    revoked_sites.push(site);
                }
            }
            Ok(revoked_sites)
        })
    }

    /// Omits a released version that the check cannot score, so that the run continues but does not replace it.
    async fn load_compared_models(
        &self,
        sealed: &SealedRound,
        context: &RunContext,
    ) -> Result<Vec<(u64, GlobalModel)>> {
        let mut models = Vec::new();
        for Version { manifest, .. } in &sealed.compared_versions {
            match self.load_comparable_model(manifest, context).await {
                Ok(model) => models.extend(model.map(|model| (manifest.version, model))),
                Err(error) if sealed.optional_version == Some(manifest.version) => {
                    tracing::error!(version = manifest.version, %error, "cannot load the released model");
                }
                Err(error) => return Err(error),
            }
        }
        Ok(models)
    }

    /// Returns `None` if the version's policy cannot run on the run's task.
    pub(super) async fn load_comparable_model(
        &self,
        manifest: &Manifest,
        context: &RunContext,
    ) -> Result<Option<GlobalModel>> {
        let bytes = self.coordinator.replicator.load_version_blob(manifest.model_hash).await?;
        let model = GlobalModel::from_bytes(&bytes).map_err(Error::from_invalid_input)?;
        // A restore can have lost the text of its task.
        let is_comparable = manifest.task_hash == context.spec.task_hash
            || is_policy_comparable(&model.replace_columns(&context.task), &context.task);
        Ok(is_comparable.then_some(model))
    }
}
