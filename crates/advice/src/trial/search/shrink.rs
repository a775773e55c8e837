//! How the trust region shrinks after a fallback or near a constraint.

use super::Search;
use crate::regression::compute_quantile;
use crate::trial::offsets::compute_knot_weights;
use crate::trial::response::{MarginResponse, Response};
use crate::trial::{Design, Sample};

const BOUND_FRACTION_AFTER_VIOLATION: f64 = 0.65;
const BOUND_FRACTION_AFTER_LOSS: f64 = 0.9;
/// A fallback takes back this fraction of the deviation, and at least this many amplitudes.
const RETREAT_FRACTION: f64 = 0.15;
const RETREAT_STEP: f64 = 1.0;

impl Search {
    /// Moves toward the baseline around the state of a fallback: the actions that `violated` responds to, or else all.
    pub fn shrink_locally(&mut self, design: &Design, sample: &Sample, violated: Option<&MarginResponse>) {
        let weights = compute_knot_weights(&design.observations, &sample.observation);
        for (action, deviation) in self.plan_deviations(design, sample).into_iter().enumerate() {
            // An immediate barrier fails only if something else used the margin, which may be an action with no known effect.
            let is_cleared = |margin: &MarginResponse| {
                !margin.has_immediate_action() && margin.steady_sensitivities[action] * deviation >= 0.0
            };
            if violated.is_some_and(is_cleared) {
                continue;
            }
            let size = (RETREAT_FRACTION * deviation.abs()).max(RETREAT_STEP * design.amplitudes[action]);
            self.offsets.shift_offset(action, &weights, -deviation.clamp(-size, size));
        }

        self.step_scale *= 0.7;
    }

    /// Bounds the delayed actions below their values in `applied`, after a fallback that no wider buffer would have prevented.
    /// `violated` has the responses of the violated margins, and is empty after a loss.
    pub fn shrink_globally(&mut self, design: &Design, applied: &Sample, violated: &[MarginResponse]) {
        let has_reserve = |margin: &MarginResponse| {
            let sensitivities = margin.list_guarding_sensitivities();
            sensitivities
                .iter()
                .zip(&applied.deviations)
                .any(|(sensitivity, &value)| sensitivity * f64::from(value) < 0.0)
        };
        if !violated.is_empty() && violated.iter().all(has_reserve) {
            return;
        }
        let fraction = if violated.is_empty() { BOUND_FRACTION_AFTER_LOSS } else { BOUND_FRACTION_AFTER_VIOLATION };
        for action in 0..design.amplitudes.len() {
            // Most losses are false alarms where the deviation is small, or where a declared constraint still holds.
            let deviation = f64::from(applied.deviations[action]);
            let mut declared = self.margin_responses.iter().take(self.declared_margin_count);
            let is_suspect = !violated.is_empty()
                || deviation.abs() > 3.0 * design.amplitudes[action]
                    && !declared.any(|margin| margin.list_guarding_sensitivities()[action] * deviation < 0.0);
            if is_suspect && design.amplitudes[action] > 0.0 && !self.is_store[action] && !self.is_immediate(action) {
                self.loss_scale *= if violated.is_empty() { 0.3 } else { 1.0 };
                let bound = &mut self.max_deviations[action];
                *bound =
                    bound.min((fraction * f64::from(applied.deviations[action].abs())).max(design.amplitudes[action]));
            }
        }
    }

    /// Scales the delayed actions' `deviations`, which include `sample.dither`, to the smallest headroom.
    pub fn bound_to_headroom(
        &self,
        design: &Design,
        response: &Response,
        samples: &[Sample],
        sample: &Sample,
        deviations: &mut [f64],
    ) {
        let amplitudes = self.list_dither_amplitudes(design);
        for action in (0..deviations.len()).filter(|&action| !self.is_store[action]) {
            let planned = deviations[action] - f64::from(sample.dither[action]);
            let headrooms = response
                .headrooms
                .iter()
                .filter(|headroom| headroom.action == action && headroom.is_applicable(&self.margin_responses));
            // A clamp would cancel the dither, and a factor only reduces it.
            let max_size = planned.abs() + amplitudes[action];
            let factors = headrooms.map(|headroom| headroom.compute_bound(design, samples, sample) / max_size);
            deviations[action] *= factors.fold(1.0, f64::min);
        }
    }

    /// Keeps each action within what `samples` applied. An offset may lie far beyond the barrier that has just expired.
    pub fn bound_to_applied(&mut self, design: &Design, samples: &[Sample]) {
        for (action, &amplitude) in design.amplitudes.iter().enumerate().filter(|(_, amplitude)| **amplitude > 0.0) {
            let size = compute_quantile(samples.iter().map(|sample| sample.deviations[action].abs().into()), 0.75);
            self.max_deviations[action] = self.max_deviations[action].min(size.max(amplitude));
        }
    }
}
