//! Runs and their schedule.

use pessimist_types::Hash;
use pessimist_types::field_format::{since_format_2, since_format_3, since_format_5};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CommandError, ReleaseOutcome, TaskRevision};

/// What a run trains, and how.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RunSpec {
    /// The text of task.toml.
    pub task_text: String,
    pub task_hash: Hash,
    /// The administrator's overrides of the learner's settings, as JSON text. The ledger does not read them.
    pub learner_settings: String,
    /// Describes the shape of the models that the run trains. Only a change of `task_hash` starts a new policy.
    pub model_signature: String,
    /// Refused rounds count too.
    pub round_count: u32,
    pub timing: RoundTiming,
    /// The task's revision. Absent before ledger version 5. In a command, `None` stands for the active task.
    #[serde(default, with = "since_format_5")]
    pub bundle: Option<Hash>,
}

impl RunSpec {
    /// The limit on the total length of the texts, which travel in one log entry.
    pub const MAX_TEXT_BYTES: usize = 1 << 20;
    /// The limit on `model_signature` and on a check ID, which every manifest repeats.
    pub const MAX_LABEL_BYTES: usize = 4096;

    pub(crate) fn set_task(&mut self, revision: TaskRevision) {
        (self.bundle, self.task_hash, self.task_text) = (Some(revision.bundle), revision.task_hash, revision.task_text);
    }

    pub fn validate_fields(&self) -> Result<(), CommandError> {
        let text_bytes = self.task_text.len() + self.learner_settings.len();
        let message = if self.round_count == 0 {
            "round_count must be at least 1".to_owned()
        } else if self.timing.quorum_timeout_ms == 0 {
            "quorum_timeout_ms must be at least 1".to_owned()
        } else if self.model_signature.len() > Self::MAX_LABEL_BYTES {
            format!("model_signature must have at most {} bytes", Self::MAX_LABEL_BYTES)
        } else if text_bytes > Self::MAX_TEXT_BYTES {
            format!("the task and settings have {text_bytes} bytes, but the limit is {}", Self::MAX_TEXT_BYTES)
        } else {
            return Ok(());
        };
        Err(CommandError::InvalidArgument(message))
    }
}

/// The parameters of the straggler policy.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct RoundTiming {
    /// A round without a quorum is refused this long after it opened.
    pub quorum_timeout_ms: u64,
    /// A round is sealed at most this long after it reached its quorum.
    pub straggler_cap_ms: u64,
    /// How far a round may be extended for sites that are about to report, as a percentage of its target duration.
    pub grace_percent: u32,
    /// A round may always be extended this long past its quorum for such sites.
    pub min_grace_ms: u64,
    /// A site that has sent no heartbeat for this long is not waited for. In a large fleet, it is at least 0.4 ms for
    /// each active site, up to 20 s.
    pub liveness_timeout_ms: u64,
    /// A site stops training after this long and uploads what it has.
    pub training_timeout_ms: u64,
}

impl Default for RoundTiming {
    fn default() -> Self {
        Self {
            quorum_timeout_ms: 900_000,
            straggler_cap_ms: 120_000,
            grace_percent: 15,
            min_grace_ms: 30,
            liveness_timeout_ms: 10_000,
            training_timeout_ms: 600_000,
        }
    }
}

impl RoundTiming {
    /// Returns the shortest wait of a long poll, which limits a fleet of up to 50,000 sites to 5,000 repeated polls a
    /// second.
    pub fn compute_fleet_poll_wait_ms(active_site_count: u32) -> u64 {
        u64::from(active_site_count / 5).min(10_000)
    }

    /// Returns `liveness_timeout_ms`, or the time of two such polls if that is longer.
    pub fn compute_liveness_timeout_ms(&self, active_site_count: u32) -> u64 {
        self.liveness_timeout_ms.max(2 * Self::compute_fleet_poll_wait_ms(active_site_count))
    }
}

/// Why a run started. The ledger starts at most one run for each value.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RunTrigger {
    /// `request_id` is chosen by the client, which repeats it in retries.
    Manual { request_id: String },
    /// `local_time` is the scheduled start, YYYY-MM-DDTHH:MM.
    Scheduled { local_time: String },
    /// Like `Manual`, but the run starts from the release, releases nothing, and is no later run's parent.
    Experiment { request_id: String, name: String },
}

impl Default for RunTrigger {
    fn default() -> Self {
        Self::Manual { request_id: String::new() }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RunStatus {
    #[default]
    Running,
    /// Ran all its rounds.
    Completed,
    /// Stopped at its finish-by time.
    DeadlineReached,
    Cancelled,
    Failed,
}

/// The scores that the gate compares a candidate with.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Baselines {
    pub check_id: String,
    /// The score of the latest version.
    pub previous_score: f64,
    pub best_score: f64,
    /// The released version, if its task permits what this run's forbids. Any trained version replaces it.
    #[serde(default, with = "since_format_3")]
    pub forbidden_version: Option<u64>,
    /// Before ledger version 5, if the check changed during the run: the run's best version at that time, with its new
    /// score.
    #[serde(default, with = "since_format_3")]
    pub run_best: Option<ScoredVersion>,
    /// With `run_best`: the released version's new score, since no further round may compute it.
    #[serde(default, with = "since_format_3")]
    pub released: Option<ScoredVersion>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScoredVersion {
    pub version: u64,
    pub score: f64,
}

/// The `detail` of a run that an upgrade of the cluster cancelled.
pub const UPGRADE_CANCELLATION_DETAIL: &str = "the cluster was upgraded";

/// A run's progress. Its `RunSpec` is stored separately.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Run {
    pub run: u64,
    pub trigger: RunTrigger,
    pub status: RunStatus,
    /// Why the run failed or was cancelled, or else the last refusal of a run that published no trained policy.
    pub detail: Option<String>,
    pub task_hash: Hash,
    pub model_signature: String,
    pub round_count: u32,
    pub timing: RoundTiming,
    pub started_at_ms: u64,
    pub finish_by_ms: Option<u64>,
    pub finished_at_ms: Option<u64>,
    /// The run's rounds are numbered consecutively from here.
    pub first_round: u64,
    pub published_count: u32,
    pub refused_count: u32,
    /// Absent until the previous and best versions have been scored for this run.
    pub baselines: Option<Baselines>,
    /// The factor on the merge's step, at most 1.
    pub step_scale: f64,
    /// The best trained version that this run published.
    pub best: Option<ScoredVersion>,
    pub released_version: Option<u64>,
    /// The version that plants use, with a score that is comparable with that of `best`.
    #[serde(default, with = "since_format_2")]
    pub released_baseline: Option<ScoredVersion>,
    /// Set when the run finishes.
    #[serde(default, with = "since_format_2")]
    pub release_outcome: Option<ReleaseOutcome>,
    /// The run published nothing because its candidates were worse, and the released policy is for its task.
    #[serde(default, with = "since_format_3")]
    pub has_kept_release: bool,
    /// Only runs before ledger version 5 set it. Their later rounds were gated on the evaluators' differences alone.
    #[serde(default, with = "since_format_3")]
    pub has_false_evaluators: bool,
    /// The fleet check's loss of `best` against the run's highest-scoring version, which is earlier.
    #[serde(default, with = "since_format_3")]
    pub best_loss: f64,
}

impl Run {
    pub fn get_experiment(&self) -> Option<&str> {
        if let RunTrigger::Experiment { name, .. } = &self.trigger { Some(name) } else { None }
    }

    pub fn count_closed_rounds(&self) -> u32 {
        self.published_count + self.refused_count
    }

    /// Tells whether the run ended after its last round or at its finish-by time, with a usable policy. That can be the
    /// earlier release, if no candidate was better.
    pub fn has_succeeded(&self) -> bool {
        matches!(self.status, RunStatus::Completed | RunStatus::DeadlineReached)
            && (self.published_count > 0 || self.has_kept_release)
            && !matches!(self.release_outcome, Some(ReleaseOutcome::Untrained | ReleaseOutcome::NotCompared))
    }

    /// Says why a finished run has no usable policy, if it has none.
    pub fn describe_failure(&self) -> Option<String> {
        (self.status != RunStatus::Running && !self.has_succeeded()).then(|| self.describe_outcome())
    }

    /// Says what the run released, or why it released nothing.
    pub fn describe_outcome(&self) -> String {
        let Self { run, round_count, refused_count, .. } = self;
        if let Some(version) = self.released_version {
            let audience = if self.release_outcome == Some(ReleaseOutcome::Staged) { " to the pilots" } else { "" };
            return format!("run {run} released version {version}{audience}");
        }
        let best = self.best.map_or(0, |best| best.version);
        let closed_count = self.count_closed_rounds();
        let rounds = format!("{closed_count} of {round_count} rounds ran, and {refused_count} were refused");
        let cause = match (self.status, self.release_outcome) {
            (RunStatus::Running, _) => return format!("run {run} is running"),
            (RunStatus::Cancelled, _) => "it was cancelled".into(),
            (RunStatus::Failed, _) => "it failed".into(),
            _ if self.has_kept_release => {
                format!("no candidate was better than the earlier versions ({rounds}); the current release stays")
            }
            (_, Some(ReleaseOutcome::NotBetter)) => {
                format!("the version that it selected, {best}, does not beat the released one")
            }
            (_, Some(ReleaseOutcome::Experiment)) => format!("it is an experiment; its best version is {best}"),
            (_, Some(ReleaseOutcome::Held)) => format!("releases are held; its best version is {best}"),
            (_, Some(ReleaseOutcome::Waiting)) => {
                format!("the pilots still have a candidate; its best version is {best}")
            }
            (_, Some(ReleaseOutcome::NotCompared)) => format!(
                "the reference check could not compare version {best} with the released policy, as after a change of \
                 the task's columns; `pessimist releases create {best}` releases it"
            ),
            (_, Some(ReleaseOutcome::Untrained)) => format!("it published no trained policy ({rounds})"),
            _ if self.published_count == 0 => format!("it published no version ({rounds})"),
            _ => "releases were held, or the released version scores higher".into(),
        };
        let detail = self.detail.as_ref().map(|detail| format!(": {detail}")).unwrap_or_default();
        format!("run {run} released nothing, because {cause}{detail}")
    }
}

/// A nightly run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Schedule {
    /// Local time, HH:MM.
    pub start_time: String,
    /// Local time, HH:MM. The first such time after the start applies.
    pub finish_by_time: Option<String>,
    /// An IANA name, such as Europe/Helsinki.
    pub time_zone: String,
    /// Start times before this instant are ignored.
    pub effective_from_ms: u64,
    pub spec: RunSpec,
}
