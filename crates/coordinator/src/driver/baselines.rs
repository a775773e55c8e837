//! The start of a run: a new start if the task or its check has changed, and the scores that the gate compares with.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pessimist_learn::GlobalModel;
use pessimist_ledger::{
    Baselines, Command, FLEET_BASELINE_SCORE, Manifest, Queries, RunStatus, TaskQueries, Version, is_fleet_check,
};
use pessimist_nn::Policy;
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::{DriverPhase, ErrorCode};
use pessimist_reference_check::ReferenceCheck;
use pessimist_round::{
    Check, find_observation_indices, has_narrower_constraints, has_narrower_limits, has_same_objective,
    is_policy_comparable,
};
use pessimist_task::Task;

use super::Driver;
use super::confirmation::{describe_changed_score, is_reproduced};
use crate::error::{Error, Result};
use crate::run_context::RunContext;
use crate::state::Coordinator;

/// Without baselines no round can be gated, so the run fails after this many failed checks in a row.
const MAX_CHECK_ATTEMPT_COUNT: usize = 3;
const CHECK_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Driver {
    pub(super) async fn create_initial_version(&self, run: u64) -> Result<Command> {
        self.set_phase(DriverPhase::Preparing);
        let context = self.coordinator.get_run_context(run).await?;
        let check = self.coordinator.get_reference(run).await?.check.create_scope();
        let inherited = self.inherit_policy(&context.task, &check).await?;
        let inherited = inherited.filter(|model| !needs_new_start(model, &context, &check));
        let (bytes, score) =
            select_first_model(&check, self.coordinator.create_initial_model(run).await?, inherited).await?;
        self.create_new_start(&check, run, bytes, score).await
    }

    /// Returns the command that publishes `bytes` with this node's `score`, or that fails the run if that does not count.
    async fn create_new_start(
        &self,
        check: &Arc<ReferenceCheck>,
        run: u64,
        bytes: Bytes,
        score: f64,
    ) -> Result<Command> {
        let model = self.coordinator.replicator.store_version_blob(bytes).await?;
        if let Some(cause) = self.confirm_first_score(check, run, model.hash, score).await? {
            return Ok(self.fail_run(run, cause));
        }
        Ok(Command::PublishInitialVersion { run, model, check_id: check.get_id().into(), score, now_ms: get_now_ms() })
    }

    pub(super) fn fail_run(&self, run: u64, cause: impl std::fmt::Display) -> Command {
        let detail = Some(format!("on node {}: {cause}", self.coordinator.config.name));
        Command::FinishRun { run, status: RunStatus::Failed, detail, now_ms: get_now_ms() }
    }

    /// Returns the previous version's policy as a model of `task`, if `task` can continue from it (P5).
    async fn inherit_policy(&self, task: &Task, check: &ReferenceCheck) -> Result<Option<GlobalModel>> {
        let (state, previous) =
            self.coordinator.read_ledger(|ledger| Ok((ledger.get_state()?, ledger.get_latest_version()?)))?;
        let previous = previous.filter(|version| version.manifest.experiment.is_none() || state.production.is_some());
        let Some(Version { manifest, .. }) = previous else { return Ok(None) };
        let indices = (self.find_version_task(&manifest)?)
            // The conversion applies the action ranges, but no constraint. The gate would keep a policy that violates
            // one.
            .filter(|earlier| !has_narrower_constraints(earlier, task))
            // The policy of a wrong reward is a worse start than none, and the fleet check cannot tell that yet.
            .filter(|earlier| !check.is_fleet() || has_same_objective(earlier, task))
            .and_then(|earlier| find_observation_indices(&earlier, task));
        let Some(indices) = indices else { return Ok(None) };
        let bytes = match self.coordinator.replicator.load_version_blob(manifest.model_hash).await {
            Err(error) if error.get_code() == ErrorCode::NotFound => {
                tracing::warn!(version = manifest.version, %error, "the previous task's model is lost");
                return Ok(None);
            }
            result => result?,
        };
        let model = GlobalModel::from_bytes(&bytes).and_then(|previous| previous.convert_to_task(task, &indices));
        model.map(Some).map_err(Error::from_invalid_input)
    }

    /// Returns the task of a version, also if a restore has lost its run.
    pub(super) fn find_version_task(&self, manifest: &Manifest) -> Result<Option<Task>> {
        let text = self.coordinator.read_ledger(|ledger| match ledger.get_run_spec(manifest.run)? {
            Some(spec) if spec.task_hash == manifest.task_hash => Ok(Some(spec.task_text)),
            _ => ledger.find_task_text(manifest.task_hash),
        })?;
        if let Some(text) = text {
            return Ok(Task::parse_toml(&text).ok());
        }
        let text = self.coordinator.read_ledger(|ledger| ledger.get_returned_task_text(manifest.task_hash))?;
        let Some(mut task) = text.and_then(|text| Task::parse_toml(&text).ok()) else { return Ok(None) };
        // The hash omits `per_site`, so a site can falsify it. With this value it makes no later task narrower.
        task.constraints.iter_mut().for_each(|constraint| constraint.per_site = true);
        Ok(Some(task))
    }

    /// A version keeps the score that it was published with. If the check no longer gives that, the run needs a new
    /// start.
    pub(super) async fn score_baselines(&self, run: u64, previous: u64, best: u64) -> Result<Command> {
        self.set_phase(DriverPhase::Preparing);
        let coordinator = &self.coordinator;
        let check = coordinator.get_reference(run).await?.check.create_scope();
        let (check_id, manifest) = (check.get_id().to_owned(), coordinator.get_version(previous)?.manifest);
        let context = coordinator.get_run_context(run).await?;
        if manifest.run != run {
            let bytes = coordinator.replicator.load_version_blob(manifest.model_hash).await?;
            let model = GlobalModel::from_bytes(&bytes).map_err(Error::from_invalid_input)?;
            // The task's hash omits a constraint's `per_site`.
            let earlier_task = self.find_version_task(&manifest)?;
            let is_narrower = earlier_task.is_some_and(|earlier| has_narrower_constraints(&earlier, &context.task));
            if is_narrower || needs_new_start(&model, &context, &check) {
                let bytes = Bytes::from(model.reset_policy().to_bytes());
                let score = score_with_retries(&check, bytes.clone()).await?;
                return self.create_new_start(&check, run, bytes, score).await;
            }
            if let Some(command) = self.check_published_score(&check, run, &manifest, &model, bytes).await? {
                return Ok(command);
            }
        }
        let best = coordinator.get_version(best)?.manifest;
        let [previous_score, best_score] = if check.is_fleet() {
            [FLEET_BASELINE_SCORE; 2]
        } else if best.version == previous || best.check_id == check_id && !check.is_command() {
            [manifest.score, best.score]
        } else {
            // A changed simulator can keep the previous version's score, but not the best one's.
            let result =
                score_with_retries(&check, coordinator.replicator.load_version_blob(best.model_hash).await?).await;
            match self.confirm_best_score(&check, run, &best, result.as_ref().ok().copied()).await? {
                Some(best_score) => [manifest.score, best_score],
                None if best.check_id == check_id && self.needs_activation(&check, &manifest)? => {
                    return Ok(self.fail_run(run, describe_changed_score(&best, result.as_ref().copied())));
                }
                None => {
                    let bytes = coordinator.replicator.load_version_blob(manifest.model_hash).await?;
                    let (model, score) = (coordinator.replicator.store_version_blob(bytes).await?, manifest.score);
                    return Ok(Command::PublishInitialVersion { run, model, check_id, score, now_ms: get_now_ms() });
                }
            }
        };
        let forbidden_version = self.find_forbidden_release(&context, &check).await?;
        let baselines = Baselines { check_id, previous_score, best_score, forbidden_version, ..Baselines::default() };
        Ok(Command::RecordBaselines { run, version: previous, baselines })
    }

    /// Returns `None` if the check still gives the previous version, which has `manifest`, `model` and `bytes`, its
    /// published score. Otherwise returns the command that makes a new start or fails the run.
    async fn check_published_score(
        &self,
        check: &Arc<ReferenceCheck>,
        run: u64,
        manifest: &Manifest,
        model: &GlobalModel,
        bytes: Bytes,
    ) -> Result<Option<Command>> {
        let (mut result, mut untrained) = (score_with_retries(check, bytes.clone()).await, None);
        // A failure is due to the policy, and not to an outage, only if it recurs after another model has got a score.
        if result.is_err() {
            let untrained_bytes = Bytes::from(model.reset_policy().to_bytes());
            untrained = Some((untrained_bytes.clone(), score_with_retries(check, untrained_bytes).await?));
            result = score_with_retries(check, bytes.clone()).await;
        }
        let own_score = result.as_ref().ok().copied();
        if let Some(score) = own_score
            && let Some(cause) = self.confirm_first_score(check, run, manifest.model_hash, score).await?
        {
            return Ok(Some(self.fail_run(run, cause)));
        }
        // The fleet check compares only scores of one round.
        let is_unchanged = check.is_fleet() == is_fleet_check(&manifest.check_id)
            && (check.is_fleet()
                || own_score.is_some_and(|score| is_reproduced(manifest.score, score))
                || check.is_command() && self.is_published_score_reproduced(run, manifest, own_score).await?);
        if is_unchanged {
            return Ok(None);
        }
        if self.needs_activation(check, manifest)? {
            return Ok(Some(self.fail_run(run, describe_changed_score(manifest, result.as_ref().copied()))));
        }
        let Some(score) = own_score else {
            let (bytes, score) = untrained.expect("the untrained model is scored after a failure");
            return self.create_new_start(check, run, bytes, score).await.map(Some);
        };
        let (model, check_id) = (self.coordinator.replicator.store_version_blob(bytes).await?, check.get_id().into());
        Ok(Some(Command::PublishInitialVersion { run, model, check_id, score, now_ms: get_now_ms() }))
    }

    /// Returns whether a changed score must fail the run, since no activation has followed the `previous` version. A
    /// simulator that has lost its data also gives other scores, so only an administrator can accept them.
    fn needs_activation(&self, check: &ReferenceCheck, previous: &Manifest) -> Result<bool> {
        let activation = self.coordinator.read_ledger(|ledger| ledger.get_task_activation())?;
        Ok(previous.check_id == check.get_id()
            && check.is_command()
            && activation.is_none_or(|active| active.last_run < previous.run))
    }

    /// Returns the `best` version's score, or `None` if the check that published it now gives another, or if no score
    /// counts. `own_score` is `None` if this node gives it none.
    async fn confirm_best_score(
        &self,
        check: &ReferenceCheck,
        run: u64,
        best: &Manifest,
        own_score: Option<f64>,
    ) -> Result<Option<f64>> {
        match own_score {
            _ if !check.is_command() => Ok(own_score),
            _ if best.check_id == check.get_id() => {
                Ok(self.is_published_score_reproduced(run, best, own_score).await?.then_some(best.score))
            }
            Some(score) => self.find_majority_score(run, best.model_hash, score).await,
            None => Ok(None),
        }
    }

    /// Returns the released version if it can break a limit of the run's task. Its score could come from doing so.
    /// After a change of the columns, the administrator decides.
    async fn find_forbidden_release(&self, context: &RunContext, check: &ReferenceCheck) -> Result<Option<u64>> {
        let Some(release) = self.coordinator.read_ledger(|ledger| ledger.get_release())? else { return Ok(None) };
        let manifest = self.coordinator.get_version(release.version)?.manifest;
        let task = &context.task;
        let has_wider_limits = (self.find_version_task(&manifest)?)
            .is_some_and(|earlier| is_policy_comparable(&earlier, task) && has_narrower_limits(&earlier, task));
        // The run continues without a released model, and the merge reports that.
        let model = self.load_comparable_model(&manifest, context).await.ok().flatten();
        let is_forbidden = has_wider_limits || model.is_some_and(|model| needs_new_start(&model, context, check));
        Ok(is_forbidden.then_some(release.version))
    }
}

/// The fleet check cannot compare an absolute policy with a relative one: the sites derive their origins from the
/// latest version, and most of the relative one's gain is at plants whose logs show no effect.
fn needs_new_start(model: &GlobalModel, context: &RunContext, check: &ReferenceCheck) -> bool {
    check.is_fleet() && model.lacks_origins(&context.task, &context.settings)
}

impl Coordinator {
    pub(super) async fn create_initial_model(&self, run: u64) -> Result<Bytes> {
        let (context, reference) = self.load_run_inputs(run).await?;
        run_blocking(move || {
            let model = GlobalModel::create_initial(&context.task, reference.log.as_ref(), &context.settings);
            Ok(model.map_err(Error::from_invalid_input)?.to_bytes().into())
        })
        .await
    }
}

/// Returns the better model and its score. The fleet check has no evaluators before a task's first version, but the
/// previous policy needs no comparison with itself.
async fn select_first_model(
    check: &Arc<ReferenceCheck>,
    untrained: Bytes,
    inherited: Option<GlobalModel>,
) -> Result<(Bytes, f64)> {
    let add_score = async |model: Bytes| score_with_retries(check, model.clone()).await.map(|score| (model, score));
    let inherited = inherited.filter(|model| model.is_trained() || !check.is_fleet());
    let Some(model) = inherited.map(|model| Bytes::from(model.to_bytes())) else { return add_score(untrained).await };
    let (mut inherited, untrained) = (add_score(model.clone()).await, add_score(untrained).await?);
    // A failure is due to the policy, and not to an outage, only if it recurs after another model has got a score.
    if inherited.is_err() {
        inherited = add_score(model).await;
    }
    Ok(inherited.ok().filter(|&(_, score)| check.is_fleet() || score > untrained.1).unwrap_or(untrained))
}

pub(super) async fn score_model(check: Arc<ReferenceCheck>, model: Bytes) -> anyhow::Result<f64> {
    run_blocking(move || use_check(&check, |check| check.score_baseline(&GlobalModel::from_bytes(&model)?))).await
}

pub(super) fn use_check<T>(check: &ReferenceCheck, run_job: impl FnOnce(Check) -> T) -> T {
    let score_policy = |policy: &Policy| check.score_policy(policy);
    run_job(if check.is_fleet() { Check::Fleet } else { Check::External(&score_policy) })
}

pub(super) async fn score_with_retries(check: &Arc<ReferenceCheck>, model: Bytes) -> Result<f64> {
    retry_check(|| score_model(check.clone(), model.clone())).await.map_err(|error| {
        Error::from_invalid_input(error.context(format!("the reference check failed {MAX_CHECK_ATTEMPT_COUNT} times")))
    })
}

/// Returns the first score, or the error of the last attempt.
pub(super) async fn retry_check<E: std::fmt::Display, F: Future<Output = Result<f64, E>>>(
    run_check: impl Fn() -> F,
) -> Result<f64, E> {
    for _ in 1..MAX_CHECK_ATTEMPT_COUNT {
        match run_check().await {
            Ok(score) => return Ok(score),
            Err(error) => tracing::warn!(error = format!("{error:#}"), "the reference check failed"),
        }
        tokio::time::sleep(CHECK_RETRY_DELAY).await;
    }
    run_check().await
}
