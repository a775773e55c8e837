//! What a site reports about itself in each poll.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Hash, QuantityTotals};

/// What the administrator needs in order to decide which plant to call.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct SiteHealth {
    pub agent_version: String,
    pub learner_version: Option<u32>,
    /// From the last import.
    pub transition_count: Option<u64>,
    /// The age of the newest row of the last import, in whole days.
    pub log_age_days: Option<u32>,
    /// Why the site trains without the newest rows of its `[source]`. It holds no setting and no output of the source.
    pub source_problem: Option<String>,
    /// Why the site cannot train, or cannot use a release. It never quotes the log.
    pub problem: Option<String>,
    /// Why the plant gets no advice, such as a frozen sensor. It holds the task's names, and no logged value.
    pub live_problem: Option<String>,
    /// The release that is in effect at the plant.
    pub release: Option<u64>,
    /// Whether the plant's installed policy may act.
    pub adoption: Option<Adoption>,
    /// The plant's engineer approves each release.
    pub is_held: bool,
    /// The plant's engineer removed the policy with `pessimist policy withdraw`.
    pub is_withdrawn: bool,
    /// Absent while neither `control` nor `advise --live` runs.
    pub mode: Option<PlantMode>,
    /// The supervisor's account that is exhausted, so that the plant's own controller acts.
    pub spent_budget: Option<String>,
    /// Present while the site's newest release is a candidate.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub candidate_usage: Option<CandidateUsage>,
    pub has_trial: bool,
    pub shares_costs: bool,
    /// Why the installed policy is not adopted. It holds no amount and no logged value.
    pub decline_reason: Option<String>,
    /// What a model of the plant expects from the installed policy, in percent of today's cost.
    pub estimated_gain_percent: Option<GainInterval>,
    /// The same in reward units per step, if the plant shares its costs.
    pub estimated_gain: Option<GainInterval>,
    pub measured_savings: Option<SavingsReport>,
    pub violation_rises: Vec<ViolationRise>,
    /// One entry for each active or proposed task against which the agent has checked its log.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub task_checks: Vec<TaskCheck>,
}

/// What a plant does with the policy's setpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PlantMode {
    /// They are only recorded.
    #[default]
    Shadow,
    /// They are shown to the plant's operators.
    Advice,
    /// They are written to the plant's controller.
    Control,
}

impl PlantMode {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Shadow => "shadow",
            Self::Advice => "advice",
            Self::Control => "control",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TaskCheck {
    pub bundle: Hash,
    /// Why the site could not train on the task, such as a column that it lacks or does not share.
    pub problem: Option<String>,
}

impl SiteHealth {
    /// Names the plant's own restriction of releases.
    pub fn describe_hold(&self) -> Option<&'static str> {
        if self.is_withdrawn { Some("withdrawn") } else { self.is_held.then_some("held") }
    }

    /// A node stores only this much of a heartbeat, which bounds its memory.
    pub fn truncate_texts(&mut self) {
        const MAX_TEXT_BYTES: usize = 1000;
        const MAX_VIOLATION_RISE_COUNT: usize = 32;
        const MAX_CONSTRAINT_NAME_BYTES: usize = 128;
        // The active task and 8 proposals.
        const MAX_TASK_CHECK_COUNT: usize = 9;
        const MAX_TASK_PROBLEM_BYTES: usize = 900;
        // The pattern has no `..`, so that a new field cannot compile without a decision on its size.
        let Self {
            agent_version,
            source_problem,
            problem,
            live_problem,
            spent_budget,
            decline_reason,
            candidate_usage,
            measured_savings,
            violation_rises,
            task_checks,
            learner_version: _,
            transition_count: _,
            log_age_days: _,
            release: _,
            adoption: _,
            is_held: _,
            is_withdrawn: _,
            mode: _,
            has_trial: _,
            shares_costs: _,
            estimated_gain_percent: _,
            estimated_gain: _,
        } = self;
        if let Some(savings) = measured_savings {
            savings.quantities = Vec::new();
        }
        violation_rises.truncate(MAX_VIOLATION_RISE_COUNT);
        violation_rises.shrink_to_fit();
        task_checks.truncate(MAX_TASK_CHECK_COUNT);
        task_checks.shrink_to_fit();
        let texts = [problem, live_problem, source_problem, decline_reason, spent_budget];
        let alarm = candidate_usage.as_mut().map(|usage| &mut usage.alarm);
        let texts = texts.into_iter().chain(alarm).flatten().chain([agent_version]).map(|text| (text, MAX_TEXT_BYTES));
        let problems =
            task_checks.iter_mut().filter_map(|check| Some((check.problem.as_mut()?, MAX_TASK_PROBLEM_BYTES)));
        let texts = texts.chain(problems);
        let names = violation_rises.iter_mut().map(|rise| (&mut rise.constraint, MAX_CONSTRAINT_NAME_BYTES));
        for (text, max_bytes) in texts.chain(names) {
            *text = text[..text.floor_char_boundary(max_bytes)].to_owned();
        }
    }
}

/// A constraint that the log's last 14 days violate clearly more often than the plant's own controller does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ViolationRise {
    pub constraint: String,
    pub baseline_percent: f64,
    pub recent_percent: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Adoption {
    Adopted,
    /// The plant's log gives no evidence of a gain, so the policy acts only in a trial.
    InsufficientEvidence,
    /// Nothing acts, not even in a trial. Without a `decline_reason`, it may also stand for insufficient evidence.
    Vetoed,
    /// The release is withdrawn, unusable or not approved. Also stands for a value that a newer agent sent.
    #[serde(other)]
    NoPolicy,
}

/// A 90% interval. Positive values are savings.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GainInterval {
    pub mean: f64,
    pub lower: f64,
    pub upper: f64,
}

impl GainInterval {
    /// Returns `None` for a non-finite value, which JSON cannot carry.
    pub fn from_finite(mean: f64, lower: f64, upper: f64) -> Option<Self> {
        [mean, lower, upper].into_iter().all(f64::is_finite).then_some(Self { mean, lower, upper })
    }
}

/// The result of a plant's trial against its own controller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SavingsReport {
    pub percent: GainInterval,
    pub standard_error_percent: f64,
    pub baseline_block_count: u64,
    pub trial_days: f64,
    /// In reward units, if the plant shares its costs.
    pub total: Option<GainInterval>,
    /// What `percent` is a percentage of, in reward units, if the plant shares its costs.
    #[serde(default)]
    pub baseline_cost: Option<f64>,
    /// The share of steps with a violated constraint, under the plant's own controller and under the policy.
    #[serde(default)]
    pub violation_percent: Option<[f64; 2]>,
    /// The monthly totals, if the plant shares its costs. A heartbeat has none, since they are sent by their own call.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub quantities: Vec<QuantityTotals>,
}

/// What a pilot has seen of a candidate.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CandidateUsage {
    pub release: u64,
    pub version_hash: Hash,
    /// The length of the steps in which its setpoints were in force in control mode, on the plant's clock.
    pub control_seconds: u64,
    /// A budget that was exhausted, or violations that rose, after it had acted.
    pub alarm: Option<String>,
}
