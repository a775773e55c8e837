//! Feeds the safety filter and the [`Margin`]s, and says how they limit the trust region.

use pessimist_constraint::Side;
use pessimist_import::Row;

use super::margin::Margin;
use super::response::ResponseStep;
use super::{PreviousStep, Supervisor};
use crate::calibration::{Calibration, ConstraintProfile};
use crate::settings::Settings;

impl Supervisor {
    pub(super) fn observe_margins(
        &mut self,
        settings: &Settings,
        calibration: &Calibration,
        (row, observation): (&Row, &[f32]),
        previous: Option<&PreviousStep>,
        is_settled: bool,
    ) {
        let unknown_actions = vec![f32::NAN; row.previous_action.len()];
        let actions = if previous.is_some() { &row.previous_action } else { &unknown_actions };
        self.filter.observe_step(&calibration.critic, &row.observation, &row.constraints, actions);
        let unknown_profile = ConstraintProfile::default();
        let offsets = previous.and_then(|previous| previous.list_offsets_in_force(settings, row));
        self.margins.resize_with(2 * row.constraints.len(), Margin::default);
        for (index, margin) in self.margins.iter_mut().enumerate() {
            let (value, (min, max)) = (row.constraints[index / 2], settings.constraint_bounds[index / 2]);
            let distance = f64::from([value - min, max - value][index % 2]);
            if let Some(previous) = previous {
                let compute_change =
                    |(now, earlier): (&f32, &Option<f32>)| f64::from(now - earlier.unwrap_or(f32::NAN));
                let changes = row.previous_action.iter().zip(&previous.earlier_action).map(compute_change);
                let dither_changes = previous.list_dither_changes().unwrap_or(vec![0.0; changes.len()]);
                margin.observe_response(distance, changes.zip(dither_changes));
            }
            let profile = calibration.constraints.get(index / 2).unwrap_or(&unknown_profile);
            let is_beyond_range =
                value.is_nan() && !row.is_constraint_absent[index / 2] && !row.is_constraint_missing[index / 2];
            margin.observe_distance(settings, profile, distance, is_beyond_range);
            // The largest distance that is usual in the log, and half the width of that range.
            let usual = profile.usual_values.as_ref().filter(|_| distance.is_finite()).map(|values| {
                let [low, high] = values.predict_range(observation);
                ([high - f64::from(min), f64::from(max) - low][index % 2], 0.5 * (high - low))
            });
            if is_settled {
                margin.record_own_distance(settings, usual.map(|(max_distance, _)| max_distance));
            }
            if let Some(((max_distance, scatter), _)) = usual.zip(previous) {
                let (usual_distance, position) = (max_distance - scatter, self.region.position);
                let step = ResponseStep { distance, usual_distance, scatter, position, offsets: offsets.as_deref() };
                margin.response_monitor.observe_step(settings, step);
            }
        }
    }

    /// Returns by how much these changes of the actions should move the constraint within one step.
    pub(super) fn predict_constraint_change(&self, constraint_index: usize, action_changes: &[f64]) -> f64 {
        let margins = self.margins.iter().skip(2 * constraint_index).take(2);
        margins.map(|margin| margin.predict_change(action_changes).abs()).fold(0.0, f64::max)
    }

    /// Returns whether a measured outcome controls the action at once, through a limit or a barrier.
    pub(super) fn is_guarded(&self, settings: &Settings, calibration: &Calibration, action_index: usize) -> bool {
        let critic = &calibration.critic;
        Side::ALL
            .into_iter()
            .any(|side| critic.is_guarded(action_index, side) && critic.has_exact_limit(action_index, side))
            || self.has_barrier(settings, calibration, action_index)
    }

    pub(super) fn has_barrier(&self, settings: &Settings, calibration: &Calibration, action_index: usize) -> bool {
        self.list_margins(calibration).any(|(margin, profile, _)| {
            !profile.repeats_setpoint && margin.controls_action(settings, profile, action_index)
        })
    }

    /// Returns the severity with which the action's trust region shrinks, and the fraction of the full rate at which it
    /// may grow.
    pub(super) fn assess_margins(
        &self,
        settings: &Settings,
        calibration: &Calibration,
        action_index: usize,
    ) -> (f64, f64) {
        let (mut severity, mut factor) = (f64::MIN, 1.0_f64);
        for (margin, profile, guarding_action) in self.list_margins(calibration) {
            let attribution = margin.get_attribution(settings, profile, action_index);
            match guarding_action {
                Some(index) if index == action_index => {}
                // A limit runs its margin near 0, so only a violation shows that this action asks too much of it.
                Some(_) => severity = severity.max(attribution * f64::from(margin.compute_buffer_ratio() <= 0.0)),
                None => {
                    severity = severity.max(attribution * (1.0 - margin.compute_buffer_ratio()).min(1.0));
                    factor = factor.min(1.0 - attribution * (1.0 - margin.get_growth_factor()));
                }
            }
        }
        (severity, factor)
    }

    /// Returns each margin with its constraint's profile, and with the action whose limit keeps it.
    pub(super) fn list_margins<'a>(
        &'a self,
        calibration: &'a Calibration,
    ) -> impl Iterator<Item = (&'a Margin, &'a ConstraintProfile, Option<usize>)> {
        let profiles = calibration.constraints.iter().flat_map(|profile| [profile; 2]);
        self.margins.iter().zip(profiles).enumerate().map(|(index, (margin, profile))| {
            (margin, profile, calibration.critic.find_guarding_action(index / 2, Side::ALL[index % 2]))
        })
    }
}
