//! Keeps a planned action away from the constraints: a discrete-time control barrier with measured sensitivities.

use serde::{Deserialize, Serialize};

use super::response::MarginResponse;
use super::{Design, Sample};
use crate::regression::compute_dot;

/// The fraction of a margin above its buffer that one step may use.
const APPROACH_RATE: f64 = 0.3;
/// A margin's buffer in multiples of its noise.
const BUFFER_NOISE_FACTOR: f64 = 1.5;
/// A violation multiplies the buffer by this, and the increase decays with this time constant in blocks.
const BUFFER_GROWTH: f64 = 1.25;
const BUFFER_DECAY_BLOCK_COUNT: f64 = 60.0;
const MAX_BUFFER_SCALE: f64 = 4.0;
/// How many amplitudes an immediate action may go beyond the baseline to protect a margin.
const MAX_EXCESS: f64 = 4.0;
/// The time constants, in blocks, of the lags that stand for a delayed effect.
pub(super) const DELAY_BLOCK_FRACTIONS: [f64; 2] = [0.075; 2];
const LEVEL_BLOCK_FRACTION: f64 = 0.3;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Barriers {
    pub buffer_scales: Vec<f64>,
    /// Moving averages of the margins and of the delayed actions, over steps at which the plant has settled.
    margin_levels: Vec<f64>,
    action_levels: Vec<f64>,
    action_lags: Vec<[f64; 3]>,
}

impl Barriers {
    /// Call it for each sample, with the one a step earlier if there is one.
    pub fn observe_step(&mut self, design: &Design, previous: Option<&Sample>, sample: &Sample) {
        let Some(previous) = previous.filter(|_| self.buffer_scales.len() == sample.margins.len()) else {
            self.buffer_scales.resize(sample.margins.len(), 1.0);
            self.margin_levels = sample.margins.iter().map(|&margin| margin.into()).collect();
            self.action_levels = sample.action.iter().map(|&value| value.into()).collect();
            self.action_lags = self.action_levels.iter().map(|&value| [value; 3]).collect();
            return;
        };
        let fractions = [DELAY_BLOCK_FRACTIONS[0], DELAY_BLOCK_FRACTIONS[1], LEVEL_BLOCK_FRACTION];
        let mut transient: f64 = 0.0;
        for ((lags, &value), &amplitude) in self.action_lags.iter_mut().zip(&previous.action).zip(&design.amplitudes) {
            design.advance_lags(lags, &fractions, value.into());
            transient += if amplitude > 0.0 { ((f64::from(value) - lags[2]) / (3.0 * amplitude)).powi(2) } else { 0.0 };
        }
        let gain = design.compute_lag_gain(LEVEL_BLOCK_FRACTION) / (1.0 + transient);
        let values =
            sample.margins.iter().map(|&margin| margin.into()).chain(self.action_lags.iter().map(|lags| lags[1]));
        for (level, value) in self.margin_levels.iter_mut().chain(&mut self.action_levels).zip(values) {
            *level += gain * (value - *level);
        }
        let decay = design.compute_lag_gain(BUFFER_DECAY_BLOCK_COUNT);
        self.buffer_scales.iter_mut().for_each(|scale| *scale += decay * (1.0 - *scale));
    }

    /// Widens the buffers of the margins that `sample` violates.
    pub fn widen_buffers(&mut self, sample: &Sample) {
        for (scale, _) in self.buffer_scales.iter_mut().zip(&sample.margins).filter(|(_, margin)| **margin < 0.0) {
            *scale = (*scale * BUFFER_GROWTH).min(MAX_BUFFER_SCALE);
        }
    }

    /// Changes `deviations`, which include `sample.dither`, as far as each margin needs to stay above its buffer.
    /// `sample.action` is still the baseline's.
    pub fn correct_deviations(
        &self,
        design: &Design,
        dither_amplitudes: &[f64],
        responses: &[MarginResponse],
        [previous, sample]: [&Sample; 2],
        deviations: &mut [f64],
    ) {
        let widen_values = |values: &[f32]| values.iter().map(|&value| value.into()).collect::<Vec<f64>>();
        let [previous_action, baseline, dither] =
            [&previous.action, &sample.action, &sample.dither].map(|values| widen_values(values));
        for (index, response) in responses.iter().enumerate() {
            let sensitivities = response.list_guarding_sensitivities();
            // The buffer moves with the dither, which would otherwise be cancelled and measure nothing.
            let reach: f64 = sensitivities.iter().zip(dither_amplitudes).map(|(left, right)| left.abs() * right).sum();
            let noise_buffer = BUFFER_NOISE_FACTOR * response.noise.max(0.2 * reach);
            let buffer = self.buffer_scales[index] * noise_buffer + reach + compute_dot(&sensitivities, &dither);
            let (surplus, origin) = if response.has_immediate_action() {
                let surplus = f64::from(sample.margins[index]) - buffer;
                (surplus.min(APPROACH_RATE * surplus), &previous_action)
            } else {
                (self.margin_levels[index] - buffer, &self.action_levels)
            };
            let compute_effect = |action: &[f64]| compute_dot(&sensitivities, action);
            let deficit = compute_effect(origin) - compute_effect(&baseline) - compute_effect(deviations) - surplus;
            // Going far beyond the baseline would lead to states from which a fallback is not safe.
            let effects: Vec<_> = sensitivities.iter().zip(&*deviations).map(|(left, right)| left * right).collect();
            let reserve: f64 = effects.iter().map(|effect| (-effect).max(0.0)).sum();
            for (deviation, _) in deviations.iter_mut().zip(effects).filter(|(_, effect)| *effect < 0.0) {
                *deviation *= 1.0 - (deficit / reserve).clamp(0.0, 1.0);
            }
            if response.has_immediate_action() {
                let effects = sensitivities.iter().zip(&design.amplitudes).map(|(left, right)| left.abs() * right);
                let excess = ((deficit - reserve) / effects.sum::<f64>()).clamp(0.0, MAX_EXCESS);
                for (action, deviation) in
                    deviations.iter_mut().enumerate().filter(|(action, _)| sensitivities[*action] != 0.0)
                {
                    *deviation += excess * design.amplitudes[action].copysign(sensitivities[action]);
                }
            }
            // As that reserve runs out, the delayed actions are withdrawn too.
            let fraction = ((deficit - reserve) / (1.0 * buffer) + 0.0).clamp(0.0, 1.0);
            for (action, deviation) in deviations.iter_mut().enumerate() {
                if sensitivities[action] == 0.0 && response.steady_sensitivities[action] * *deviation < 0.0 {
                    *deviation *= 1.0 - fraction;
                }
            }
        }
    }
}
