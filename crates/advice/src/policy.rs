//! The policies that advice can apply, and what they propose for a state.

use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use pessimist_nn::{Matrix, Policy};
use pessimist_safety::SitePolicy;
use pessimist_task::{Coverage, Task, Variable};

use crate::trial::ObservationScale;

pub struct AdvicePolicy {
    kind: PolicyKind,
    observations: Vec<Variable>,
}

enum PolicyKind {
    Site(Box<SitePolicy>),
    /// It has no baseline and no veto, and knows only the ranges that the fleet has seen.
    Shared(Box<Policy>, Coverage),
}

/// Vectors have one entry for each action, in the task's units.
pub(crate) struct Proposal {
    pub action: Vec<f32>,
    pub is_absent: Vec<bool>,
    /// False where the plant's limits force the action far from the baseline.
    pub is_feasible: bool,
    /// These two are empty for a shared policy.
    pub baseline: Vec<f32>,
    pub guidance: Vec<Guidance>,
    /// The index of an unfamiliar observation, a disturbance if any is unfamiliar, and its description.
    pub unfamiliar: Option<(usize, String)>,
}

/// What the last night knows about one action in one state. Deviations are from the baseline.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Guidance {
    pub shared_deviation: f32,
    /// The trust region that the site's and the fleet's logs support.
    pub region: [f32; 2],
    pub gradient: f32,
    pub gradient_error: f32,
    /// The expected gain per unit of deviation, which unlike `gradient` allows for diminishing returns.
    pub unit_gain: f32,
}

/// What a trial needs to know about a site.
pub(crate) struct SiteDescription<'a> {
    pub site_id: &'a str,
    pub observations: Vec<ObservationScale>,
    pub is_action_absent: Vec<bool>,
    pub is_reward_suspect: bool,
}

impl Proposal {
    pub fn subtract_baseline(&self, action: &[f32]) -> Vec<f32> {
        let subtract_value =
            |index: usize| if self.is_absent[index] { 0.0 } else { action[index] - self.baseline[index] };
        (0..action.len()).map(subtract_value).collect()
    }
}

impl AdvicePolicy {
    pub fn load_file(path: &Path, task: &Task) -> anyhow::Result<Self> {
        let read_policy = || Self::from_onnx(&std::fs::read(path)?, task);
        read_policy().with_context(|| format!("cannot use policy {}", path.display()))
    }

    pub fn from_onnx(bytes: &[u8], task: &Task) -> anyhow::Result<Self> {
        let check_task = |task_hash: Option<&String>, shape| {
            let is_match =
                task_hash == Some(&task.compute_hash()) && shape == (task.observations.len(), task.actions.len());
            ensure!(is_match, "it was not trained for the task {:?} as it was loaded", task.name);
            Ok(())
        };
        let kind = if SitePolicy::is_site_policy(bytes) {
            let policy = SitePolicy::from_onnx(bytes)?;
            check_task(policy.metadata.get("task_hash"), (policy.get_observation_count(), policy.get_action_count()))?;
            PolicyKind::Site(policy.into())
        } else {
            let policy = Policy::from_onnx(bytes)?;
            check_task(policy.metadata.get("task_hash"), (policy.get_observation_count(), policy.get_action_count()))?;
            let coverage =
                policy.metadata.get(Coverage::METADATA_KEY).context("it has not been trained on any site yet")?;
            let coverage = Coverage::from_json(coverage, task.observations.len()).map_err(|cause| anyhow!(cause))?;
            PolicyKind::Shared(policy.into(), coverage)
        };
        Ok(Self { kind, observations: task.observations.clone() })
    }

    pub(crate) fn get_veto_reason(&self) -> Option<&str> {
        let PolicyKind::Site(policy) = &self.kind else { return None };
        (!policy.verdict.is_adopted).then_some(&policy.verdict.reason)
    }

    /// Returns `None` for a shared policy.
    pub(crate) fn describe_site(&self) -> Option<SiteDescription<'_>> {
        let PolicyKind::Site(policy) = &self.kind else { return None };
        let describe_observation = |(index, variable): (usize, &Variable)| {
            let [min, max] = policy.get_observation_range(index);
            let (min, max) = (min.max(variable.min), max.min(variable.max));
            ObservationScale { name: variable.name.clone(), is_disturbance: policy.is_disturbance(index), min, max }
        };
        Some(SiteDescription {
            site_id: policy.metadata.get("site_id").map_or("", String::as_str),
            observations: self.observations.iter().enumerate().map(describe_observation).collect(),
            is_action_absent: (0..policy.get_action_count()).map(|index| policy.is_action_fixed(index)).collect(),
            is_reward_suspect: policy.verdict.is_reward_suspect,
        })
    }

    pub(crate) fn propose_actions(&self, observations: &[&[f32]]) -> Vec<Proposal> {
        let inputs = Matrix::from_slice(observations.len(), self.observations.len(), &observations.concat());
        match &self.kind {
            _ if observations.is_empty() => Vec::new(),
            PolicyKind::Site(policy) => self.apply_site_policy(policy, &inputs),
            PolicyKind::Shared(policy, coverage) => self.apply_shared_policy(policy, coverage, inputs),
        }
    }

    fn apply_site_policy(&self, policy: &SitePolicy, inputs: &Matrix) -> Vec<Proposal> {
        let assessment = policy.assess_states(inputs);
        let describe_value = |row: usize, index: usize| {
            let (name, value) = (&self.observations[index].name, inputs[(row, index)]);
            let [min, max] = policy.get_observation_range(index);
            match value {
                _ if !value.is_finite() => format!("{name} has no valid reading"),
                _ if (min..=max).contains(&value) => {
                    format!("{name} is {value}, which the plant has not logged in such conditions")
                }
                _ => format!("{name} is {value}, outside what the plant has logged ({min} to {max})"),
            }
        };
        // A trial under a veto starts from the baseline.
        let actions = if policy.verdict.is_adopted { &assessment.action } else { &assessment.baseline };
        let create_guidance = |cell: (usize, usize)| Guidance {
            shared_deviation: assessment.shared[cell] - assessment.baseline[cell],
            region: [&assessment.lower, &assessment.upper].map(|bound| bound[cell] - assessment.baseline[cell]),
            gradient: assessment.gradient[cell],
            gradient_error: assessment.gradient_error[cell],
            unit_gain: {
                let mut action = assessment.baseline.get_row(cell.0).to_vec();
                action[cell.1] += 1.0;
                assessment.estimate_gain(cell.0, &action)
            },
        };
        let propose_row = |row: usize| Proposal {
            action: actions.get_row(row).to_vec(),
            is_absent: (0..policy.get_action_count()).map(|index| policy.is_action_fixed(index)).collect(),
            is_feasible: assessment.is_feasible[row],
            baseline: assessment.baseline.get_row(row).to_vec(),
            guidance: (0..policy.get_action_count()).map(|action| create_guidance((row, action))).collect(),
            unfamiliar: (assessment.unfamiliar_disturbances[row].or(assessment.unfamiliar_observations[row]))
                .map(|index| (index, describe_value(row, index))),
        };
        (0..inputs.get_row_count()).map(propose_row).collect()
    }

    fn apply_shared_policy(&self, policy: &Policy, coverage: &Coverage, mut inputs: Matrix) -> Vec<Proposal> {
        for (value, variable) in inputs.as_mut_slice().iter_mut().zip(self.observations.iter().cycle()) {
            *value = if value.is_nan() { variable.get_placeholder() } else { *value };
        }
        let actions = policy.compute_actions(&inputs);
        let propose_row = |(observation, action): (&[f32], &[f32])| Proposal {
            action: action.to_vec(),
            is_absent: vec![false; action.len()],
            is_feasible: true,
            baseline: Vec::new(),
            guidance: Vec::new(),
            unfamiliar: coverage.find_unseen_value(observation).map(|(index, low, high)| {
                let (name, value) = (&self.observations[index].name, observation[index]);
                (index, format!("{name} is {value}, outside what the fleet has seen ({low} to {high})"))
            }),
        };
        inputs.iterate_rows().zip(actions.iterate_rows()).map(propose_row).collect()
    }
}
