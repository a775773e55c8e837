//! The start of a run: the initial version of a new policy, and fresh scores of the versions that the gate compares with.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pessimist_check::ReferenceCheck;
use pessimist_learn::GlobalModel;
use pessimist_ledger::{Baselines, Command};
use pessimist_nn::Policy;
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::DriverPhase;
use pessimist_round::Check;

use super::Driver;
use crate::error::{Error, Result};
use crate::run_context::RunContext;

/// Without baselines no round can be gated, so the run fails after this many failed checks in a row.
const MAX_CHECK_ATTEMPT_COUNT: usize = 3;
const CHECK_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Driver {
    pub(super) async fn create_initial_version(&self, run: u64) -> Result<Command> {
        self.set_phase(DriverPhase::Preparing);
        let context = self.coordinator.get_run_context(run).await?;
        let (check, bytes) = (context.get_reference_check().await?, create_initial_model(context).await?);
        let (model, score) =
            tokio::try_join!(self.coordinator.store_version_blob(bytes.clone()), score_with_retries(&check, bytes))?;
        Ok(Command::PublishInitialVersion {
            run,
            model,
            check_id: check.get_id().to_owned(),
            score,
            now_ms: get_now_ms(),
        })
    }

    pub(super) async fn score_baselines(&self, run: u64, previous: u64, best: u64) -> Result<Command> {
        self.set_phase(DriverPhase::Preparing);
        let check = self.coordinator.get_run_context(run).await?.get_reference_check().await?;
        let previous_score = self.score_version(&check, previous).await?;
        let best_score = if best == previous { previous_score } else { self.score_version(&check, best).await? };
        let baselines = Baselines { check_id: check.get_id().to_owned(), previous_score, best_score };
        Ok(Command::RecordBaselines { run, version: previous, baselines })
    }

    async fn score_version(&self, check: &Arc<ReferenceCheck>, version: u64) -> Result<f64> {
        let model_hash = self.coordinator.get_version(version)?.manifest.model_hash;
        score_with_retries(check, self.coordinator.load_version_blob(model_hash).await?).await
    }
}

pub(super) async fn create_initial_model(context: Arc<RunContext>) -> Result<Bytes> {
    let reference = context.get_reference_log().await?;
    run_blocking(move || {
        let model = GlobalModel::create_initial(&context.task, reference.log.as_ref(), &context.settings);
        Ok(model.map_err(Error::from_invalid_input)?.to_bytes().into())
    })
    .await
}

pub(super) async fn score_model(check: Arc<ReferenceCheck>, model: Bytes) -> anyhow::Result<f64> {
    run_blocking(move || use_check(&check, |check| check.score_baseline(&GlobalModel::from_bytes(&model)?))).await
}

pub(super) fn use_check<T>(check: &ReferenceCheck, run_job: impl FnOnce(Check) -> T) -> T {
    let score_policy = |policy: &Policy| check.score_policy(policy);
    run_job(if check.is_fleet() { Check::Fleet } else { Check::External(&score_policy) })
}

async fn score_with_retries(check: &Arc<ReferenceCheck>, model: Bytes) -> Result<f64> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        match score_model(check.clone(), model.clone()).await {
            Ok(score) => return Ok(score),
            Err(error) if attempt_count == MAX_CHECK_ATTEMPT_COUNT => {
                return Err(Error::from_invalid_input(
                    error.context(format!("the reference check failed {attempt_count} times")),
                ));
            }
            Err(error) => tracing::warn!(error = format!("{error:#}"), "the reference check failed"),
        }
        tokio::time::sleep(CHECK_RETRY_DELAY).await;
    }
}
