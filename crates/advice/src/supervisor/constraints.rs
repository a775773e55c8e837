//! Feeds the [`Margin`]s, and says how they limit the trust region.

use pessimist_task::Row;

use super::margin::Margin;
use super::{PreviousStep, Supervisor};
use crate::calibration::{Calibration, ConstraintProfile};
use crate::settings::Settings;

impl Supervisor {
    /// `spent_fraction` is that of the violation budget.
    pub(super) fn observe_margins(
        &mut self,
        settings: &Settings,
        calibration: &Calibration,
        (row, observation): (&Row, &[f32]),
        previous: Option<&PreviousStep>,
        (is_settled, spent_fraction): (bool, f64),
    ) {
        let unknown_profile = ConstraintProfile::default();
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
            margin.is_estimated = row.is_constraint_absent[index / 2];
            let is_beyond_range = value.is_nan() && !margin.is_estimated && !row.is_constraint_missing[index / 2];
            margin.observe_distance(settings, profile, distance, is_beyond_range, spent_fraction);
            if is_settled {
                let usual_range = profile.usual_values.as_ref().map(|values| values.predict_range(observation));
                let convert_range = |[low, high]: [f64; 2]| [high - f64::from(min), f64::from(max) - low][index % 2];
                margin.record_own_distance(settings, usual_range.map(convert_range));
            }
        }
    }

    /// Returns by how much these changes of the actions should move the constraint within one step.
    pub(super) fn predict_constraint_change(&self, constraint_index: usize, action_changes: &[f64]) -> f64 {
        let margins = self.margins.iter().skip(2 * constraint_index).take(2);
        margins.map(|margin| margin.predict_change(action_changes).abs()).fold(0.0, f64::max)
    }

    /// Returns whether a barrier on a measured outcome controls the action.
    pub(super) fn is_guarded(&self, settings: &Settings, calibration: &Calibration, action_index: usize) -> bool {
        self.pair_with_profiles(calibration).any(|(margin, profile)| {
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
        offsets: &[f64],
    ) -> (f64, f64) {
        self.pair_with_profiles(calibration).fold((f64::MIN, 1.0), |(severity, factor), (margin, profile)| {
            let attribution = margin.get_attribution(settings, profile, action_index);
            (
                severity.max(attribution * (1.0 - margin.get_clearance()).min(1.0)),
                f64::min(factor, 1.0 - attribution * (1.0 - margin.get_growth_factor(offsets).max(0.0))),
            )
        })
    }

    /// Omits the estimated margins.
    fn pair_with_profiles<'a>(
        &'a self,
        calibration: &'a Calibration,
    ) -> impl Iterator<Item = (&'a Margin, &'a ConstraintProfile)> {
        let profiles = calibration.constraints.iter().flat_map(|profile| [profile; 2]);
        self.margins.iter().zip(profiles).filter(|(margin, _)| !margin.is_estimated)
    }
}
