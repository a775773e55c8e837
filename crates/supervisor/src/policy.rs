//! The policies that advice can apply, and what they propose for a state.

use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use pessimist_nn::{Matrix, Policy};
use pessimist_site_policy::SitePolicy;
use pessimist_task::{Coverage, Task, Variable};
use serde::{Deserialize, Serialize};

use crate::calibration::{Calibration, METADATA_KEY, load_supplement};
use crate::decision::Fallback;
use crate::resumption::read_resumption_time;
use crate::settings::Settings;
use crate::trial::ObservationScale;

/// Offsets take controlled observations beyond the log, by at most this fraction of their range in the task.
const MAX_TOLERANCE_FRACTION: f32 = 0.2;

pub struct AdvicePolicy {
    kind: PolicyKind,
    observations: Vec<Variable>,
    pub(crate) origin: PolicyOrigin,
    has_calibration: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PolicyOrigin {
    version: Option<u64>,
    /// The release that a rollback restored.
    restored_release: Option<u64>,
    /// The last earlier release that was withdrawn or rolled back, perhaps while no advice was running.
    last_undone_release: Option<u64>,
    /// When a policy last followed a veto or the file's absence. It is only compared for equality.
    resumed_at_ms: Option<u64>,
}

impl PolicyOrigin {
    pub fn rolls_back(self, earlier: Self) -> bool {
        self.version < earlier.version
            || self.last_undone_release > earlier.last_undone_release
            || self.resumed_at_ms != earlier.resumed_at_ms
            || (self.restored_release.is_some() && self != earlier)
    }
}

enum PolicyKind {
    Site(Box<SitePolicy>, Box<Calibration>),
    /// The fleet's policy, which has no baseline and no veto, and knows only the ranges that the fleet has seen.
    Shared(Box<Policy>, Coverage),
}

/// Vectors have one entry for each action, in the task's units.
#[derive(Default)]
pub(crate) struct Proposal {
    /// What the policy file gives by itself.
    pub action: Vec<f32>,
    pub is_absent: Vec<bool>,
    /// The own controller's predicted action. A shared policy has no `baseline`, `learned`, `unit_gains` or
    /// `gradients`.
    pub baseline: Vec<f32>,
    /// The action before the site policy's cautious bounds.
    learned: Vec<f32>,
    /// The expected gain per unit of offset.
    pub unit_gains: Vec<f32>,
    /// `unit_gains` before the reduction that makes a gain unbiased, which would hide a loss.
    gradients: Vec<f32>,
    /// Why the plant's log does not support acting in this state.
    unsupported_reason: Option<String>,
}

impl Proposal {
    pub fn check_support(&self) -> Result<(), Fallback> {
        self.unsupported_reason.clone().map_or(Ok(()), |reason| Err(Fallback::Declined(reason)))
    }

    pub fn predict_gain(&self, action: &[f32]) -> f64 {
        let offsets = action.iter().zip(&self.baseline).map(|(value, own)| value - own);
        offsets.zip(&self.gradients).map(|(offset, gradient)| f64::from(offset * gradient)).sum()
    }

    pub fn list_offsets(&self, settings: &Settings) -> Vec<f64> {
        let select_action = |index| if settings.is_explored(index) { &self.learned } else { &self.action }[index];
        (0..self.action.len()).map(|index| f64::from(select_action(index) - self.baseline[index])).collect()
    }
}

impl AdvicePolicy {
    pub fn load_file(path: &Path, task: &Task) -> anyhow::Result<Self> {
        let read_policy = || Self::decode_policy(&std::fs::read(path)?, task, Some(path));
        read_policy().with_context(|| format!("cannot use policy {}", path.display()))
    }

    pub fn from_onnx(bytes: &[u8], task: &Task) -> anyhow::Result<Self> {
        Self::decode_policy(bytes, task, None)
    }

    /// A site policy without a calibration takes the one beside `path`.
    fn decode_policy(bytes: &[u8], task: &Task, path: Option<&Path>) -> anyhow::Result<Self> {
        let check_task = |task_hash: Option<&String>, shape| {
            let is_match =
                task_hash == Some(&task.compute_hash()) && shape == (task.observations.len(), task.actions.len());
            ensure!(is_match, "it was not trained for the task {:?} as it was loaded", task.name);
            Ok(())
        };
        let (kind, origin, has_calibration) = if SitePolicy::is_site_policy(bytes) {
            let policy = SitePolicy::from_onnx(bytes)?;
            check_task(policy.metadata.get("task_hash"), (policy.get_observation_count(), policy.get_action_count()))?;
            let calibration = match (policy.metadata.get(METADATA_KEY), path) {
                (Some(text), _) => Some(Calibration::from_json(text)?),
                (None, Some(path)) => load_supplement(path, &task.compute_hash())?,
                (None, None) => None,
            };
            let has_calibration = calibration.is_some();
            let [version, restored_release, last_undone_release] =
                ["version", "restored_release", "last_undone_release"]
                    .map(|key| policy.metadata.get(key)?.parse().ok());
            let resumed_at_ms = path.map(read_resumption_time).transpose()?.flatten();
            let mut calibration = calibration.unwrap_or_default();
            calibration.critic = policy.get_critic().clone();
            calibration.uses_limits = (0..task.actions.len()).any(|index| policy.has_open_side(index));
            // The baseline of an action with one allowed value is that value, so its offsets are relative to it.
            let observation_count = policy.get_observation_count();
            let actions = policy.assess_states(&Matrix::from_fn(1, observation_count, |_, _| 0.0)).action;
            for (index, range) in calibration.own_offsets.iter_mut().enumerate() {
                if policy.is_action_fixed(index) && calibration.is_action_logged.get(index) != Some(&true) {
                    // An absent actuator gets no setpoint, so no plant operator is overridden.
                    range.extremes = [f64::NEG_INFINITY, f64::INFINITY];
                } else if let Some([min, max]) = range.setpoint_extremes.filter(|_| policy.is_action_fixed(index)) {
                    let pinned_value = f64::from(actions[(0, index)]);
                    range.extremes = [(min - pinned_value).min(0.0), (max - pinned_value).max(0.0)];
                }
            }
            (
                PolicyKind::Site(policy.into(), calibration.into()),
                PolicyOrigin { version, restored_release, last_undone_release, resumed_at_ms },
                has_calibration,
            )
        } else {
            let policy = Policy::from_onnx(bytes)?;
            check_task(policy.metadata.get("task_hash"), (policy.get_observation_count(), policy.get_action_count()))?;
            let coverage =
                policy.metadata.get(Coverage::METADATA_KEY).context("it has not been trained on any site yet")?;
            let coverage = Coverage::from_json(coverage, task.observations.len()).map_err(|cause| anyhow!(cause))?;
            (PolicyKind::Shared(policy.into(), coverage), PolicyOrigin::default(), false)
        };
        Ok(Self { kind, observations: task.observations.clone(), origin, has_calibration })
    }

    /// Makes `reader` lack the columns, and apply the contracts, of the plant's log. The shared policy has no such log.
    pub(crate) fn configure_reader(&self, reader: &pessimist_import::RowReader) {
        let empty = Calibration::default();
        let calibration = self.get_calibration().unwrap_or(&empty);
        reader.set_untrained_columns(&calibration.absent_columns);
        reader.set_proposed_signals(&calibration.signals);
    }

    /// Exploration may act where the evidence is insufficient, but never under a veto.
    pub(crate) fn check_verdict(&self, has_exploration: bool) -> Result<(), Fallback> {
        let PolicyKind::Site(policy, _) = &self.kind else { return Ok(()) };
        let may_act = if has_exploration { policy.verdict.allows_trial() } else { policy.verdict.is_adopted() };
        if may_act { Ok(()) } else { Err(Fallback::Baseline(policy.verdict.reason.clone())) }
    }

    /// The shared policy has none, since it does not know the plant's own controller. So it cannot be supervised.
    pub(crate) fn get_calibration(&self) -> Result<&Calibration, Fallback> {
        let PolicyKind::Site(_, calibration) = &self.kind else {
            return Err(Fallback::Baseline("live advice needs the plant's site policy, not the shared policy".into()));
        };
        let reason =
            "the policy has no calibration, so the supervisor could not detect a loss; derive it with this release";
        if self.has_calibration { Ok(calibration) } else { Err(Fallback::Declined(reason.into())) }
    }

    /// Nothing is explored at an absent actuator, or without a cost reference, which shows the losses.
    pub(crate) fn restrict_amplitudes(&self, amplitudes: &[f64]) -> Vec<f64> {
        let is_allowed = |index: usize| match &self.kind {
            PolicyKind::Site(policy, calibration) => calibration.reference.is_some() && !policy.is_action_fixed(index),
            PolicyKind::Shared(..) => false,
        };
        amplitudes.iter().enumerate().map(|(index, amplitude)| f64::from(is_allowed(index)) * amplitude).collect()
    }

    /// Returns the site's ID and its observations.
    pub(crate) fn describe_site(&self) -> anyhow::Result<(&str, Vec<ObservationScale>)> {
        let PolicyKind::Site(policy, _) = &self.kind else {
            bail!("[trial] needs the plant's site policy, not the shared policy")
        };
        let describe_observation = |(index, variable): (usize, &Variable)| {
            let [min, max] = policy.get_observation_range(index);
            let (min, max) = (min.max(variable.min), max.min(variable.max));
            ObservationScale { name: variable.name.clone(), is_disturbance: policy.is_disturbance(index), min, max }
        };
        let site_id = policy.metadata.get("site_id").map_or("", String::as_str);
        Ok((site_id, self.observations.iter().enumerate().map(describe_observation).collect()))
    }

    pub(crate) fn propose_action(&self, observation: &[f32], explored_ranges: &[[f32; 2]]) -> Proposal {
        self.propose_actions(&[observation], explored_ranges).remove(0)
    }

    /// `explored_ranges` is empty until a trial has acted, and then extends the controlled observations' logged ranges.
    pub(crate) fn propose_actions(&self, observations: &[&[f32]], explored_ranges: &[[f32; 2]]) -> Vec<Proposal> {
        let mut inputs = Matrix::from_slice(observations.len(), self.observations.len(), &observations.concat());
        match &self.kind {
            _ if observations.is_empty() => Vec::new(),
            PolicyKind::Site(policy, calibration) => {
                for (row, &(index, [min, max])) in
                    (0..observations.len()).flat_map(|row| calibration.prices.iter().map(move |price| (row, price)))
                {
                    let [lowest, highest] = policy.get_observation_range(index);
                    if !(lowest..=highest).contains(&inputs[(row, index)]) {
                        inputs[(row, index)] = inputs[(row, index)].clamp(min, max);
                    }
                }
                self.apply_site_policy(policy, calibration, &inputs, explored_ranges)
            }
            PolicyKind::Shared(policy, coverage) => self.apply_shared_policy(policy, coverage, inputs),
        }
    }

    fn apply_site_policy(
        &self,
        policy: &SitePolicy,
        calibration: &Calibration,
        inputs: &Matrix,
        explored_ranges: &[[f32; 2]],
    ) -> Vec<Proposal> {
        let mut assessment = policy.assess_states(inputs);
        // An action with one allowed value takes exactly that, whatever the error of its baseline.
        for index in (0..policy.get_action_count()).filter(|&index| policy.is_action_fixed(index)) {
            (0..inputs.get_row_count())
                .for_each(|row| assessment.baseline[(row, index)] = assessment.action[(row, index)]);
        }
        let is_absent = |index| policy.is_action_fixed(index) && calibration.is_action_logged.get(index) != Some(&true);
        let exceeds_tolerance = |row: usize, index: usize| {
            let ([min, max], variable) = (policy.get_observation_range(index), &self.observations[index]);
            let is_present = min < max;
            let (min, max) = (min.min(explored_ranges[index][0]), max.max(explored_ranges[index][1]));
            // The task's range spans plants of all sizes.
            let tolerance =
                (MAX_TOLERANCE_FRACTION * (variable.max - variable.min)).min(min.abs().max(max.abs())).max(max - min);
            is_present && !(min - tolerance..=max + tolerance).contains(&inputs[(row, index)])
        };
        let find_unfamiliar = |row: usize| match !explored_ranges.is_empty() {
            true => (assessment.unfamiliar_disturbances[row])
                .or_else(|| (0..self.observations.len()).find(|&index| exceeds_tolerance(row, index))),
            false => assessment.unfamiliar_disturbances[row].or(assessment.unfamiliar_observations[row]),
        };
        let describe_value = |row: usize, index: usize| {
            let (name, value) = (&self.observations[index].name, inputs[(row, index)]);
            let [min, max] = policy.get_observation_range(index);
            match value {
                _ if !value.is_finite() => format!("{name} has no valid reading"),
                _ if (min..=max).contains(&value) => {
                    format!("{name} is {value}, which the plant has not logged in such conditions")
                }
                _ => format!("{name} is {value}, outside the range that the plant's log supports ({min} to {max})"),
            }
        };
        let estimate_unit_gain = |row: usize, index: usize| {
            let mut action = assessment.baseline.get_row(row).to_vec();
            action[index] += 1.0;
            assessment.estimate_gain(row, &action)
        };
        // Without a clearance, a trial only dithers.
        let learned = if policy.verdict.allows_offsets() { &assessment.shared } else { &assessment.baseline };
        let actions = if policy.verdict.is_adopted() { &assessment.action } else { &assessment.baseline };
        let infeasible_reason = "the plant's limits exclude the setpoints that its log supports in this state";
        let propose_row = |row: usize| Proposal {
            action: actions.get_row(row).to_vec(),
            is_absent: (0..policy.get_action_count()).map(is_absent).collect(),
            baseline: assessment.baseline.get_row(row).to_vec(),
            learned: learned.get_row(row).to_vec(),
            gradients: assessment.gradient.get_row(row).to_vec(),
            unit_gains: (0..policy.get_action_count()).map(|index| estimate_unit_gain(row, index)).collect(),
            unsupported_reason: (find_unfamiliar(row).map(|index| describe_value(row, index)))
                .or_else(|| (!assessment.is_feasible[row]).then(|| infeasible_reason.into())),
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
            unsupported_reason: coverage.find_unseen_value(observation).map(|(index, low, high)| {
                let (name, value) = (&self.observations[index].name, observation[index]);
                format!("{name} is {value}, outside what the fleet has seen ({low} to {high})")
            }),
            ..Proposal::default()
        };
        inputs.iterate_rows().zip(actions.iterate_rows()).map(propose_row).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_version_ends_the_offsets_only_after_another_undone_release() {
        let create_origin = |version, last_undone_release| PolicyOrigin {
            version: Some(version),
            last_undone_release,
            ..PolicyOrigin::default()
        };
        assert!(create_origin(9, Some(2)).rolls_back(create_origin(6, None)));
        assert!(create_origin(9, Some(5)).rolls_back(create_origin(6, Some(2))));
        assert!(!create_origin(9, Some(2)).rolls_back(create_origin(6, Some(2))));
    }
}
