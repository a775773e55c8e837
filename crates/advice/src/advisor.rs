//! The decision for each row: the policy, the trial, the constraints and the limits, with no I/O.

use std::collections::HashMap;
use std::sync::Arc;

use pessimist_task::{PlantAction, Row, RowReader, Task};

use crate::policy::Proposal;
use crate::trial::{Fallback, Trial};
use crate::{AdvicePolicy, Decision, Status, TrialConfig, TrialState};

/// Outside a trial, the plant's own controller keeps control for this many steps after a violated constraint.
pub const HOLD_OFF_STEP_COUNT: usize = 12;
const NO_POLICY_REASON: &str = "no policy is released";

#[derive(Clone)]
pub struct Advisor {
    actions: Vec<PlantAction>,
    step_seconds: f64,
    policy: Result<Arc<AdvicePolicy>, Fallback>,
    trial: Option<Trial>,
    /// The time and the description of each series' latest violation.
    violations: HashMap<String, (jiff::Timestamp, String)>,
}

impl Advisor {
    /// Returns an advisor with no policy, for the plant that `reader` describes.
    pub fn new(task: &Task, reader: &RowReader, trial: Option<&TrialConfig>) -> anyhow::Result<Self> {
        Ok(Self {
            actions: reader.get_actions().to_vec(),
            step_seconds: task.step_seconds,
            policy: Err(Fallback::Baseline(NO_POLICY_REASON.into())),
            trial: trial.map(|config| Trial::new(config, task, reader)).transpose()?,
            violations: HashMap::new(),
        })
    }

    /// After an error, all rows are declined with its message.
    pub fn set_policy(&mut self, policy: anyhow::Result<AdvicePolicy>) {
        let policy = policy.and_then(|policy| {
            self.trial.as_mut().map(|trial| trial.change_policy(&policy)).transpose()?;
            Ok(Arc::new(policy))
        });
        self.policy = policy.map_err(|error| Fallback::Declined(format!("{error:#}")));
    }

    pub fn remove_policy(&mut self) {
        self.policy = Err(Fallback::Baseline(NO_POLICY_REASON.into()));
    }

    /// Returns why the policy that was last set cannot be used.
    pub fn get_policy_error(&self) -> Option<&str> {
        if let Err(Fallback::Declined(reason)) = &self.policy { Some(reason) } else { None }
    }

    /// Continues an earlier trial. Call it before [`Self::set_policy`].
    pub fn restore_trial_state(&mut self, state: Option<TrialState>) {
        if let Some(trial) = &mut self.trial {
            trial.state = state;
        }
    }

    pub fn get_trial_state(&self) -> Option<&TrialState> {
        self.trial.as_ref()?.state.as_ref()
    }

    pub(crate) fn count_trial_events(&self) -> usize {
        self.trial.as_ref().map_or(0, |trial| trial.event_count)
    }

    /// Returns a copy that always acts as in the policy's blocks, without the dither, so that a simulator can score it.
    pub fn freeze_trial(&self) -> Self {
        let mut copy = self.clone();
        copy.trial.iter_mut().for_each(Trial::freeze_search);
        copy
    }

    /// Decides a row whose advice the plant is meant to follow. Each series' rows must be in time order.
    pub fn decide_row(&mut self, row: &Row) -> Decision {
        let (Some(trial), Ok(policy), Ok(())) = (&mut self.trial, &self.policy, check_row(row)) else {
            self.trial.iter_mut().for_each(|trial| trial.report_violation(row));
            return self.preview_rows(std::slice::from_ref(row)).remove(0);
        };
        let proposal = policy.propose_actions(&[&row.observation]).remove(0);
        let mut is_limited = false;
        let limit_action = |action: &[f32]| limit_action(&self.actions, row, &proposal, action, &mut is_limited);
        match trial.decide_action(row, &proposal, limit_action) {
            Ok(action) => self.recommend_action(row, &proposal, &action, is_limited),
            Err(fallback) => self.return_control(row, fallback),
        }
    }

    /// Decides rows as if there were no trial.
    pub fn preview_rows(&mut self, rows: &[Row]) -> Vec<Decision> {
        let policy = match self.policy.clone() {
            Ok(policy) => policy,
            Err(fallback) => return rows.iter().map(|row| self.return_control(row, fallback.clone())).collect(),
        };
        let proposals = policy.propose_actions(&rows.iter().map(|row| &row.observation[..]).collect::<Vec<_>>());
        let preview_row = |(row, proposal): (&Row, Proposal)| {
            self.apply_policy(row, &policy, &proposal).unwrap_or_else(|fallback| self.return_control(row, fallback))
        };
        rows.iter().zip(proposals).map(preview_row).collect()
    }

    fn apply_policy(&mut self, row: &Row, policy: &AdvicePolicy, proposal: &Proposal) -> Result<Decision, Fallback> {
        check_row(row)?;
        if let Some(violation) = &row.violation {
            self.violations.insert(row.series.clone(), (row.timestamp, violation.clone()));
        }
        if let Some((timestamp, violation)) = self.violations.get(&row.series) {
            let step_count = row.timestamp.duration_since(*timestamp).as_secs_f64() / self.step_seconds;
            if (0.0..HOLD_OFF_STEP_COUNT as f64).contains(&step_count) {
                return Err(Fallback::Baseline(format!("fallback: {violation}")));
            }
        }
        if let Some((_, reason)) = &proposal.unfamiliar {
            return Err(Fallback::Declined(reason.clone()));
        }
        if let Some(reason) = policy.get_veto_reason() {
            return Err(Fallback::Baseline(reason.into()));
        }
        let mut is_limited = false;
        let action = limit_action(&self.actions, row, proposal, &proposal.action, &mut is_limited);
        Ok(self.recommend_action(row, proposal, &action.map_err(Fallback::Declined)?, is_limited))
    }

    fn describe_row(&self, row: &Row, status: Status) -> Decision {
        let previous_row = Row { action_bases: row.previous_action_bases.clone(), ..Row::default() };
        let find_current = |(index, action): (usize, &PlantAction)| {
            let candidates = [(&previous_row, row.previous_action[index]), (row, row.action[index])];
            candidates
                .into_iter()
                .map(|(row, value)| action.convert_logged_value(row, value))
                .find(|value| value.is_finite())
        };
        Decision {
            timestamp: Some(row.timestamp),
            series: row.series.clone(),
            status,
            current_setpoints: self.actions.iter().enumerate().map(find_current).collect(),
            ..Decision::decline_row(self.actions.len(), None)
        }
    }

    fn return_control(&self, row: &Row, fallback: Fallback) -> Decision {
        let (status, reason) = match fallback {
            Fallback::Baseline(reason) => (Status::Baseline, reason),
            Fallback::Declined(reason) => (Status::Declined, reason),
        };
        Decision { reason: Some(reason), ..self.describe_row(row, status) }
    }

    fn recommend_action(&self, row: &Row, proposal: &Proposal, values: &[f32], is_limited: bool) -> Decision {
        let mut decision = self.describe_row(row, if is_limited { Status::Limited } else { Status::Ok });
        let mut reasons = Vec::new();
        for (index, action) in self.actions.iter().enumerate().filter(|&(index, _)| !proposal.is_absent[index]) {
            let convert_value = |value: f32| action.convert_to_plant_unit(row, value);
            let find_bound = |value: f32| convert_value(action.limit_value(row, value).unwrap_or(values[index]));
            let [first, second] = [f32::MIN, f32::MAX].map(find_bound);
            let setpoint = convert_value(values[index]);
            decision.setpoints[index] = Some(setpoint);
            decision.allowed_ranges[index] = Some((first.min(second), first.max(second)));
            let absolute = f64::from(row.action_bases[index] + values[index]);
            decision.absolute_setpoints[index] = absolute.is_finite().then_some(absolute);
            if let Some(guidance) = proposal.guidance.get(index) {
                let gain = f64::from(guidance.unit_gain * (values[index] - proposal.baseline[index]));
                *decision.expected_gain.get_or_insert(0.0) += gain;
                reasons.push((
                    gain,
                    &action.name,
                    setpoint - action.convert_logged_value(row, proposal.baseline[index]),
                ));
            }
        }
        reasons.retain(|&(_, _, difference)| difference != 0.0);
        reasons.sort_by(|left, right| right.0.abs().total_cmp(&left.0.abs()));
        let describe_reason = |&(gain, name, difference): &(f64, &String, f64)| {
            let side = if difference < 0.0 { "below" } else { "above" };
            format!("{name} {} {side} usual gains {}", round_for_display(difference.abs()), round_for_display(gain))
        };
        let phrases: Vec<_> = reasons.iter().map(describe_reason).collect();
        Decision { explanation: (!phrases.is_empty()).then(|| phrases.join("; ")), ..decision }
    }
}

fn check_row(row: &Row) -> Result<(), Fallback> {
    match &row.problem {
        Some(problem) => Err(Fallback::Declined(problem.clone())),
        None if !row.is_running => Err(Fallback::Declined("the plant is not running".into())),
        None => Ok(()),
    }
}

/// Applies the limits, ramps and steps, and sets `is_limited` if more than a step's rounding changed a value.
fn limit_action(
    actions: &[PlantAction],
    row: &Row,
    proposal: &Proposal,
    values: &[f32],
    is_limited: &mut bool,
) -> Result<Vec<f32>, String> {
    if !proposal.is_feasible {
        return Err("the plant's limits exclude the setpoints that its log supports in this state".into());
    }
    let limit_value = |(index, action): (usize, &PlantAction)| {
        if proposal.is_absent[index] {
            return Ok(proposal.action[index]);
        }
        let value = action.limit_value(row, values[index])?;
        *is_limited |= value != action.limits.round_to_step(values[index].into()) as f32;
        Ok(value)
    };
    actions.iter().enumerate().map(limit_value).collect()
}

/// Rounds to two significant digits.
fn round_for_display(value: f64) -> f32 {
    let unit = 10f64.powf(value.abs().log10().floor() - 1.0);
    if value == 0.0 { 0.0 } else { ((value / unit).round() * unit) as f32 }
}
