//! Derives the policy that this plant runs from a release.

use anyhow::{Context, ensure};
use bytes::Bytes;
use pessimist_import::{ImportError, ImportErrorKind};
use pessimist_learn::GlobalModel;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_site_store::{
    Clearance, METER_VERIFIED_KEY, PolicyDirectory, PolicyFiles, PolicyRecord, PolicyStore, Storage,
    find_later_revision, record_task,
};
use pessimist_task::{Columns, Task};
use pessimist_types::{GainInterval, Release};

use crate::background::Problem;
use crate::log_source::LogSource;
use crate::trainer::{TrainedPolicies, train_policy_from_log, train_site_policy};

/// A release with what the site has of it.
#[derive(Clone, PartialEq)]
pub(crate) struct ReleaseContents {
    pub(crate) release: Release,
    /// Absent for a withdrawal.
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

/// Whether the log, `shared_columns` or `[format.columns]` lacks a name of the task. Without their column,
/// several series show only as conflicting rows.
fn is_column_unavailable(problem: &Problem, has_other_series: bool) -> bool {
    use ImportErrorKind::{ConflictingRows, InvalidSettings, MissingColumn, UnsharedColumn};
    let error = problem.cause.downcast_ref::<ImportError>();
    error.is_some_and(|error| {
        matches!(error.kind, MissingColumn | UnsharedColumn | InvalidSettings)
            || has_other_series && error.kind == ConflictingRows
    })
}

/// A missing series column is no error, so the import under `task` may succeed with all series merged.
fn is_only_series_renamed(source: &LogSource, task: &Task, later_task: &Task) -> bool {
    task.columns != later_task.columns
        && task.columns == Columns { series: task.columns.series.clone(), ..later_task.columns.clone() }
        && source.has_series_column(task) == Some(false)
        && source.has_series_column(later_task) == Some(true)
}

impl ReleaseContents {
    /// Returns `None` if the release must be downloaded again.
    pub(crate) fn read_stored(storage: &Storage, release: Release) -> anyhow::Result<Option<Self>> {
        if release.is_withdrawal {
            return Ok(Some(Self { release, model: None, task_text: None }));
        }
        let stored = storage.read_release(release.version)?;
        Ok(stored.map(|(model, task_text)| Self { release, model: Some(model), task_text: Some(task_text) }))
    }

    pub(crate) fn derive_policy(&self, source: &LogSource, clearance: &Clearance) -> Derivation {
        if self.release.is_withdrawal {
            return Derivation::Withdrawn;
        }
        let (task, task_text, model) = match self.decode_model() {
            Ok(contents) => contents,
            Err(error) => return Derivation::UnusableRelease(error),
        };
        let directory = &source.config.data_directory;
        record_task(directory, task_text, None);
        let derive = |task: &Task, text: &str| self.derive_from_log(source, task, text, &model, clearance);
        // A later text may select another column, so it applies only once the site has given up the release's names.
        let later = find_later_revision(directory, &task, self.release.version).filter(|(_, text)| text != task_text);
        let result = match later {
            Some((later_task, later_text)) if is_only_series_renamed(source, &task, &later_task) => {
                derive(&later_task, &later_text)
            }
            Some((later_task, later_text)) => derive(&task, task_text).or_else(|problem| {
                let has_other_series = later_task.columns.series != task.columns.series;
                if is_column_unavailable(&problem, has_other_series) {
                    derive(&later_task, &later_text)
                } else {
                    Err(problem)
                }
            }),
            None => derive(&task, task_text),
        };
        result.unwrap_or_else(Derivation::UnusableLog)
    }

    fn decode_model(&self) -> anyhow::Result<(Task, &str, GlobalModel)> {
        let bytes = self.model.as_ref().context("its model could not be downloaded")?;
        let model = GlobalModel::from_bytes(bytes)?;
        ensure!(model.is_trained(), "its policy is untrained");
        let task_text = str::from_utf8(self.task_text.as_ref().context("its task is unknown")?)?;
        let task = Task::parse_toml(task_text)?;
        let (actual, expected) = (task.compute_hash(), model.get_task_hash());
        ensure!(actual == expected, "its policy needs the task with hash {expected}, but the site has {actual}");
        Ok((task, task_text, model))
    }

    fn derive_from_log(
        &self,
        source: &LogSource,
        task: &Task,
        task_text: &str,
        model: &GlobalModel,
        clearance: &Clearance,
    ) -> Result<Derivation, Problem> {
        let analysis = source.analyze_log(task)?;
        let train_policy =
            if self.release.restored_release.is_some() { train_policy_from_log } else { train_site_policy };
        let site_model = analysis.get_site_model()?;
        let TrainedPolicies { shared, adapted } = train_policy(source, task, model)?;
        // No plant runs this file, so its absence must not keep the site policy from being installed.
        if let Err(error) =
            PolicyDirectory(source.config.get_released_directory()).write_shared_policy(&shared.to_onnx())
        {
            tracing::warn!("{error:#}");
        }
        let policy = site_model.derive_site_policy(&adapted);
        let mut policy = policy.map_err(Problem::from_training_error)?;
        clearance.judge_verdict(&mut policy.verdict, &analysis.gain_model.list_mean_effects());
        if source.config.meter_verified {
            policy.metadata.insert(METER_VERIFIED_KEY.into(), true.to_string());
        }
        policy.metadata.insert("site_id".into(), source.site.to_string());
        policy.metadata.insert("version".into(), self.release.version.to_string());
        policy.metadata.insert("version_hash".into(), self.release.hash.to_string());
        // A lower version reveals a rollback to the supervisor, and the file then has its earlier bytes again.
        let installed = PolicyStore::new(&source.config).read_status().ok().and_then(|status| status.installed);
        if let Some(number) = self.release.restored_release
            && installed.is_some_and(|installed| installed.release.version < self.release.version)
        {
            policy.metadata.insert("restored_release".into(), number.to_string());
        }
        let verdict = &policy.verdict;
        let scale_gain = |factor: f64| {
            let gain = verdict.estimated_gain.as_ref()?;
            GainInterval::from_finite(factor * gain.mean, factor * gain.lower, factor * gain.upper)
        };
        let record = PolicyRecord {
            adopted: verdict.is_adopted(),
            reason: verdict.reason.clone(),
            estimated_gain: scale_gain(1.0),
            estimated_gain_percent: scale_gain(100.0 / verdict.reward_scale),
            verdict: Some(verdict.kind),
            violation_rises: analysis.violation_rises.clone(),
            measured_savings: analysis.measured_savings.clone(),
            ..PolicyRecord::default()
        };
        let files = PolicyFiles { onnx: policy.to_onnx(), task_text: Some(task_text.into()) };
        Ok(Derivation::Policy(record.into(), files))
    }
}

impl Derivation {
    pub(crate) fn store_result(
        self,
        release: Release,
        diagnosis: Option<String>,
        is_provisional: bool,
        store: &PolicyStore,
    ) -> anyhow::Result<()> {
        let checked_at_ms = Some(get_now_ms());
        let create_record = |reason: String, is_problem: bool| PolicyRecord {
            release,
            checked_at_ms,
            is_provisional,
            diagnosis: diagnosis.clone(),
            problem: is_problem.then(|| reason.clone()),
            // What earlier policies have saved or lost stays measured.
            measured_savings: store.read_status().ok().and_then(|status| status.latest?.measured_savings),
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
                let record = PolicyRecord { release, checked_at_ms, is_provisional, diagnosis, ..*record };
                store.store_latest(record, Some(files))
            }
            Self::Withdrawn => {
                tracing::warn!(release = release.release, "the alliance withdrew the policy");
                store.store_latest(create_record("the alliance withdrew the policy".into(), false), None)
            }
            Self::UnusableRelease(error) => {
                let reason = format!("version {} cannot be installed: {error:#}", release.version);
                tracing::error!(release = release.release, "{reason}");
                store.store_latest(create_record(reason, true), None)
            }
            Self::UnusableLog(Problem { summary, cause, .. }) => {
                tracing::error!(release = release.release, "cannot derive the site policy: {summary}: {cause:#}");
                store.store_log_problem(create_record(summary, true))
            }
        }
    }
}
