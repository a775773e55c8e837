//! Derives the policy that this plant runs from a release.

use anyhow::{Context, ensure};
use bytes::Bytes;
use pessimist_learn::GlobalModel;
use pessimist_ledger::Release;
use pessimist_nn::TensorMap;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::GainInterval;
use pessimist_safety::FleetPrior;
use pessimist_task::Task;

use crate::background::Problem;
use crate::log_source::LogSource;
use crate::policy_store::{PolicyFiles, PolicyStore};
use crate::records::PolicyRecord;

/// A release with what the site has of it.
#[derive(Clone)]
pub(crate) struct ReleaseContents {
    pub(crate) release: Release,
    /// Absent for a withdrawal, and for a rollback whose download failed.
    pub(crate) model: Option<Bytes>,
    pub(crate) task_text: Option<Bytes>,
}

pub(crate) enum Derivation {
    Policy(Box<PolicyRecord>, PolicyFiles),
    Withdrawn,
    /// No plant may run this release.
    UnusableRelease(anyhow::Error),
    UnusableLog(Problem),
}

impl ReleaseContents {
    pub(crate) fn derive_policy(&self, source: &LogSource) -> Derivation {
        if self.release.is_withdrawal {
            return Derivation::Withdrawn;
        }
        match self.decode_model() {
            Ok((task, model, prior)) => {
                self.derive_from_log(source, &task, &model, &prior).unwrap_or_else(Derivation::UnusableLog)
            }
            Err(error) => Derivation::UnusableRelease(error),
        }
    }

    fn decode_model(&self) -> anyhow::Result<(Task, GlobalModel, FleetPrior)> {
        let bytes = self.model.as_ref().context("its model could not be downloaded")?;
        let model = GlobalModel::from_bytes(bytes)?;
        ensure!(model.is_trained(), "its policy is untrained");
        let task = Task::parse_toml(str::from_utf8(self.task_text.as_ref().context("its task is unknown")?)?)?;
        let (actual, expected) = (task.compute_hash(), model.get_task_hash());
        ensure!(actual == expected, "its policy needs the task with hash {expected}, but the site has {actual}");
        let prior = FleetPrior::from_tensors(&TensorMap::from_bytes(bytes)?, &task)?;
        Ok((task, model, prior))
    }

    fn derive_from_log(
        &self,
        source: &LogSource,
        task: &Task,
        model: &GlobalModel,
        prior: &FleetPrior,
    ) -> Result<Derivation, Problem> {
        let analysis = source.analyze_log(task)?;
        let policy = analysis.site_model.derive_site_policy(&model.get_site_policy(&analysis.profile), prior);
        let mut policy = policy.map_err(Problem::from_training_error)?;
        policy.metadata.insert("site_id".into(), source.site.to_string());
        policy.metadata.insert("version".into(), self.release.version.to_string());
        policy.metadata.insert("version_hash".into(), self.release.hash.to_string());
        let verdict = &policy.verdict;
        let scale_gain = |factor: f64| {
            let gain = verdict.estimated_gain.as_ref()?;
            GainInterval::from_finite(factor * gain.mean, factor * gain.lower, factor * gain.upper)
        };
        let record = PolicyRecord {
            adopted: verdict.is_adopted,
            reason: verdict.reason.clone(),
            estimated_gain: scale_gain(1.0),
            estimated_gain_percent: scale_gain(100.0 / verdict.reward_scale),
            measured_savings: analysis.measured_savings.clone(),
            ..PolicyRecord::default()
        };
        let files = PolicyFiles { onnx: policy.to_onnx(), task_text: self.task_text.as_deref().map(Vec::from) };
        Ok(Derivation::Policy(record.into(), files))
    }
}

impl Derivation {
    pub(crate) fn store_result(self, release: Release, store: &PolicyStore) -> anyhow::Result<()> {
        let checked_at_ms = Some(get_now_ms());
        let create_record = |reason: String, is_problem: bool| PolicyRecord {
            release,
            checked_at_ms,
            problem: is_problem.then(|| reason.clone()),
            reason,
            ..PolicyRecord::default()
        };
        match self {
            Self::Policy(record, files) => {
                tracing::info!(
                    release = release.release,
                    version = release.version,
                    adopted = record.adopted,
                    reason = record.reason,
                    "derived the site policy"
                );
                store.store_latest(&PolicyRecord { release, checked_at_ms, ..*record }, Some(&files))
            }
            Self::Withdrawn => {
                tracing::warn!(release = release.release, "the alliance withdrew the policy");
                store.store_latest(&create_record("the alliance withdrew the policy".into(), false), None)
            }
            Self::UnusableRelease(error) => {
                let reason = format!("version {} cannot be installed: {error:#}", release.version);
                tracing::error!(release = release.release, "{reason}");
                store.store_latest(&create_record(reason, true), None)
            }
            Self::UnusableLog(Problem { summary, cause }) => {
                tracing::error!(release = release.release, "cannot derive the site policy: {summary}: {cause:#}");
                store.store_log_problem(&create_record(summary, true))
            }
        }
    }
}
