//! Turns an action into a [`Decision`]: within the plant's limits, in its units, and explained.

use pessimist_import::{PlantAction, Row, RowReader};
use pessimist_task::Task;

use crate::accounts::Advice;
use crate::decision::Fallback;
use crate::policy::Proposal;
use crate::supervisor::{Bound, BoundedOffset};
use crate::{Decision, Status};

#[derive(Clone)]
pub(crate) struct Setpoints {
    actions: Vec<PlantAction>,
    constraint_names: Vec<String>,
}

impl Setpoints {
    pub fn new(task: &Task, reader: &RowReader) -> Self {
        let constraint_names = task.constraints.iter().map(|constraint| constraint.name.clone()).collect();
        Self { actions: reader.get_actions().to_vec(), constraint_names }
    }

    pub fn has_ramp(&self) -> bool {
        self.actions.iter().any(|action| action.limits.has_ramp())
    }

    pub fn list_ramp_origins(&self, row: &Row) -> Vec<Option<[f32; 2]>> {
        let is_known = |origin: &[f32; 2]| origin.iter().all(|value| value.is_finite());
        let find_origin = |action: &PlantAction| action.has_implicit_ramp().then(|| action.find_ramp_origin(row));
        let actions = self.actions.iter().filter(|_| self.actions.iter().any(PlantAction::has_implicit_ramp));
        actions.map(|action| find_origin(action).filter(is_known)).collect()
    }

    pub fn return_control(&self, row: &Row, fallback: Fallback) -> Decision {
        let (status, reason) = match fallback {
            Fallback::Baseline(reason) => (Status::Baseline, reason),
            Fallback::Declined(reason) => (Status::Declined, reason),
        };
        Decision { reason: Some(reason), ..self.describe_row(row, status) }
    }

    /// [`Self::recommend_action`] for the baseline plus the offsets that the supervisor has bounded.
    pub fn recommend_offsets(
        &self,
        row: &Row,
        proposal: &Proposal,
        bounded_offsets: &[BoundedOffset],
        earlier: Option<&Advice>,
    ) -> Result<(Vec<f32>, Decision), Fallback> {
        let add_offset =
            |(baseline, bounded): (&f32, &BoundedOffset)| baseline + (bounded.offset + bounded.dither) as f32;
        let values: Vec<_> = proposal.baseline.iter().zip(bounded_offsets).map(add_offset).collect();
        self.recommend_action(row, proposal, &values, bounded_offsets, earlier)
    }

    /// Applies the limits, ramps and steps to `values`, and returns the result with its decision.
    /// The advice for an `earlier` row of the step has used up the ramps.
    pub fn recommend_action(
        &self,
        row: &Row,
        proposal: &Proposal,
        values: &[f32],
        bounded_offsets: &[BoundedOffset],
        earlier: Option<&Advice>,
    ) -> Result<(Vec<f32>, Decision), Fallback> {
        let (mut decision, mut values, mut phrases) = (self.describe_row(row, Status::Ok), values.to_vec(), Vec::new());
        for (index, action) in self.actions.iter().enumerate().filter(|&(index, _)| !proposal.is_absent[index]) {
            let value = match earlier.and_then(|advice| advice.setpoints.get(index)) {
                Some(&Some(setpoint)) if action.limits.has_ramp() => {
                    action.hold_setpoint(row, setpoint).and_then(|value| {
                        match earlier.and_then(|advice| advice.ramp_origins.get(index)) {
                            Some(&Some(origin)) => action.limit_step_change(origin, row, value),
                            _ => Ok(value),
                        }
                    })
                }
                _ => action.limit_value(row, values[index]),
            };
            let value = value.map_err(Fallback::Declined)?;
            if value != action.limits.round_to_step(values[index].into()) as f32 {
                decision.status = Status::Limited;
            }
            values[index] = value;
            let convert_value = |value: f32| action.convert_to_plant_unit(row, value);
            let [first, second] =
                [f32::MIN, f32::MAX].map(|bound| convert_value(action.limit_value(row, bound).unwrap_or(value)));
            decision.setpoints[index] = Some(convert_value(value));
            decision.allowed_ranges[index] = Some((first.min(second), first.max(second)));
            let absolute = f64::from(row.action_bases[index] + value);
            decision.absolute_setpoints[index] = absolute.is_finite().then_some(absolute);
            if let Some(unit_gain) = proposal.unit_gains.get(index) {
                let offset = value - proposal.baseline[index];
                let gain = f64::from(unit_gain * offset);
                *decision.expected_gain.get_or_insert(0.0) += gain;
                let bounded = bounded_offsets.get(index).copied().unwrap_or_default();
                phrases
                    .extend((offset != 0.0).then(|| (gain, self.explain_offset(row, action, offset, gain, bounded))));
            }
        }
        phrases.sort_by(|left, right| right.0.abs().total_cmp(&left.0.abs()));
        let phrases: Vec<_> = phrases.into_iter().map(|(_, phrase)| phrase).collect();
        Ok((values, Decision { explanation: (!phrases.is_empty()).then(|| phrases.join("; ")), ..decision }))
    }

    fn explain_offset(
        &self,
        row: &Row,
        action: &PlantAction,
        offset: f32,
        gain: f64,
        bounded: BoundedOffset,
    ) -> String {
        let convert_difference = |value: f32| {
            round_for_display(action.convert_logged_value(row, value) - action.convert_logged_value(row, 0.0))
        };
        let difference = convert_difference(offset);
        let unit = action.difference_unit.as_ref().map_or(String::new(), |unit| format!(" {unit}"));
        let side = if difference < 0.0 { "below" } else { "above" };
        let mut phrase =
            format!("{} {}{unit} {side} usual gains {}", action.name, difference.abs(), round_for_display(gain));
        if bounded.dither != 0.0 {
            let [policy, dither] = [bounded.offset, bounded.dither].map(|part| convert_difference(part as f32));
            phrase += &format!(" (policy {policy:+}, dither {dither:+})");
        }
        match bounded.bound {
            Some(Bound::TrustRegion) => phrase + ", bounded by the trust region",
            Some(Bound::LoggedRange) => phrase + ", bounded by the logged setpoints since a constraint is unmeasured",
            Some(Bound::Handover) => phrase + ", kept until the ramped setpoint has returned to the own controller's",
            Some(Bound::Load) => phrase + ", bounded by the logged load",
            Some(Bound::Constraint(index)) => phrase + ", bounded by " + &self.constraint_names[index],
            None => phrase,
        }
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
}

/// Rounds to two significant digits.
fn round_for_display(value: f64) -> f32 {
    let unit = 10f64.powf(value.abs().log10().floor() - 1.0);
    if value == 0.0 { 0.0 } else { ((value / unit).round() * unit) as f32 }
}
