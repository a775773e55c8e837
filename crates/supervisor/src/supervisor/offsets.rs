//! How far the setpoints in force are from the baseline, under advice and under the plant's own controller.

use std::collections::BTreeMap;

use pessimist_import::Row;
use serde::{Deserialize, Serialize};

use super::PreviousStep;
use crate::calibration::Calibration;
use crate::decision::Fallback;
use crate::settings::{HOURS_PER_DAY, Settings};

/// The time constant with which an offset's effect on the plant fades.
const MEMORY_HOURS: f64 = 3.0;
/// The own controller's offsets up to this size, in multiples of [`Settings::units`], are a plant operator's ordinary
/// steps, and do not correct the baseline.
const DEADBAND: f64 = 1.5;
/// Advice counts as followed while the setpoints in force miss the advised offsets by at most this fraction. Setpoints
/// that ignore it miss them by their full size or more, however the operators vary them.
const MAX_TRACKING_ERROR: f64 = 0.75;
/// An intervention is over once the own controller has kept the earlier range for this long, which spans several
/// baseline blocks.
const INTERVENTION_HOURS: f64 = 21.0 * HOURS_PER_DAY;

#[derive(Clone, Serialize, Deserialize)]
struct Intervention {
    /// The logged range that the own controller left. Later runs widen that range, although the cause may last.
    extremes: [f64; 2],
    remaining_hours: f64,
}

/// Moving averages for each action, in units of [`Settings::units`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct OffsetTracker {
    /// The offset under advice. The own controller's steps count as 0.
    pub recent: Vec<f64>,
    /// The offset in the own controller's steps.
    own: Vec<f64>,
    /// Over a day of advised steps: the distance from the advised offset, less what `MAX_TRACKING_ERROR` allows.
    #[serde(default)]
    excess_errors: Vec<f64>,
    /// The interventions that have not ended, by the action's index.
    #[serde(default)]
    interventions: BTreeMap<usize, Intervention>,
}

impl OffsetTracker {
    pub fn observe_setpoints(&mut self, settings: &Settings, row: &Row, previous: &PreviousStep, is_own: bool) {
        self.recent.resize(previous.baseline.len(), 0.0);
        self.own.resize(previous.baseline.len(), 0.0);
        self.excess_errors.resize(previous.baseline.len(), 0.0);
        for (index, &baseline) in previous.baseline.iter().enumerate() {
            let advised = previous.action.as_ref().map(|action| action[index]);
            let in_force = Some(row.previous_action[index]).filter(|value| value.is_finite()).or(advised);
            let offset = f64::from(in_force.unwrap_or(baseline) - baseline) / settings.units[index];
            let advised_offset = advised.map_or(0.0, |_| offset - self.compute_correction(settings, index));
            let gain = settings.compute_gain(MEMORY_HOURS);
            self.recent[index] += gain * (advised_offset - self.recent[index]);
            self.own[index] += f64::from(is_own) * gain * (offset - self.own[index]);
            if let Some(target) = previous.advised_offsets.get(index).map(|offset| offset / settings.units[index]) {
                let error = (advised_offset - target).abs() - MAX_TRACKING_ERROR * target.abs();
                self.excess_errors[index] += settings.compute_gain(HOURS_PER_DAY) * (error - self.excess_errors[index]);
            }
        }
    }

    pub fn is_followed(&self, index: usize) -> bool {
        self.excess_errors[index] <= 0.0
    }

    /// Returns none of an own offset within the deadband, and all of one beyond twice the deadband.
    fn compute_correction(&self, settings: &Settings, index: usize) -> f64 {
        f64::from(settings.is_explored(index))
            * self.own[index]
            * (self.own[index].abs() / DEADBAND - 1.0).clamp(0.0, 1.0)
    }

    pub fn correct_baseline(&self, settings: &Settings, baseline: &mut [f32]) {
        for (index, value) in baseline.iter_mut().enumerate().take(self.own.len()) {
            *value += (self.compute_correction(settings, index) * settings.units[index]) as f32;
        }
    }

    fn is_within_range(&self, settings: &Settings, index: usize, extremes: [f64; 2]) -> bool {
        let [min, max] = extremes.map(|bound| bound / settings.units[index]);
        (min - 1.0..=max + 1.0).contains(&self.own[index])
    }

    /// A plant operator who leaves the logged setpoints reacts to something that no log shows.
    pub fn check_own_setpoints(&self, settings: &Settings, calibration: &Calibration) -> Result<(), Fallback> {
        let mut ranges = calibration.own_offsets.iter().enumerate().take(self.own.len());
        let index = ranges.position(|(index, range)| !self.is_within_range(settings, index, range.extremes));
        index.map_or(Ok(()), |index| {
            let name = &settings.action_names[index];
            Err(Fallback::Baseline(format!("the operator has moved {name} outside its logged range")))
        })
    }

    pub fn update_interventions(&mut self, settings: &Settings, calibration: &Calibration) {
        for (index, range) in calibration.own_offsets.iter().enumerate().take(self.own.len()) {
            let mut intervention = self
                .interventions
                .remove(&index)
                .unwrap_or(Intervention { extremes: range.extremes, remaining_hours: 0.0 });
            intervention.remaining_hours = match self.is_within_range(settings, index, intervention.extremes) {
                true => intervention.remaining_hours - settings.steps_per_hour.recip(),
                false => INTERVENTION_HOURS,
            };
            self.interventions.extend((intervention.remaining_hours > 0.0).then_some((index, intervention)));
        }
    }

    pub fn has_recent_intervention(&self) -> bool {
        !self.interventions.is_empty()
    }
}
