//! Chooses the gain that a limit assumes, and the strength of its feedback.
//!
//! A log shows how fast a response starts, but often not where it ends: local controllers, such as thermostatic
//! valves, absorb a change until they saturate. The initial slope alone decides how strong the feedback may be. Unless
//! the gain is known, the limit then assumes one so large that the feedback does nearly all the work. Whatever the true
//! gain is, a steady margin falls short of its target by at most the logged margin over the loop gain.

use pessimist_stats::compute_standard_deviation;

use crate::fleet::MergedEffect;
use crate::lag::Lag;
use crate::margin::{Bound, Margin};
use crate::sample::Sample;

/// The product of the feedback gain, the response's initial slope and the delay, to which holding an action adds half a
/// step. The loop is unstable from 2.5 to 4 times this product.
const CORRECTION_PER_DELAY: f32 = 0.4;
/// The ratio of the time constant to the delay from which a response counts as slow.
const MIN_SLOW_RATIO: f32 = 3.0;
/// The ratio of the time constant to the delay from which a response with a known gain gets strong feedback.
const MIN_LAG_DOMINANT_RATIO: f32 = 10.0;
/// The loop gain across a transport delay. It is below 1, and so stable even if the delay is several times its usual
/// length.
const DELAYED_LOOP_GAIN: f32 = 0.5;
/// The loop gain of a load's limit. A load may pass its logged peak briefly, so the limit accepts an overshoot to use
/// more of the margin.
const LOAD_LOOP_GAIN: f32 = 1.0;
/// The highest loop gain if the margin's gain is known, and the lowest that is assumed otherwise.
const SUFFICIENT_LOOP_GAIN: f32 = 10.0;
/// The largest change of the action per step that the margin's noise may cause, as a fraction of the action's range.
const MAX_NOISE_FRACTION: f32 = 0.02;
/// The largest ratio of a gain's bound to its estimate at which the gain counts as known: without and with a transport
/// delay.
const MAX_KNOWN_SPREADS: [f32; 2] = [1.25, 1.6];
/// The dead time, in steps, from which a response has a transport delay.
const MIN_TRANSPORT_DELAY: u16 = 4;
/// The safety factor on a known gain.
const KNOWN_GAIN_FACTOR: f32 = 1.2;
/// The safety factor on a gain that is unknown, or that grows toward the bound as a flow's does.
const GROWING_GAIN_FACTOR: f32 = 2.0;
/// The safety factor on the gain of a soft sensor's source, which usually exceeds the constraint's gain already.
const SOURCE_GAIN_FACTOR: f32 = 1.1;

/// The closed loop that a limit assumes.
pub struct Loop {
    pub loop_gain: f32,
    /// The margin's lasting change per unit of the action.
    pub gain: f32,
    pub lag: Lag,
    /// Whether the margin shows an earlier action more than the present demand.
    pub is_delay_dominant: bool,
}

pub fn select_loop(sample: &Sample, margin: &Margin, effect: &MergedEffect) -> Loop {
    let (MergedEffect { lag, .. }, max_gain) = (*effect, effect.max_gain.abs());
    let create_loop = |feedback_gain: f32, gain: f32, lag: Lag| Loop {
        loop_gain: feedback_gain * gain,
        gain: gain.copysign(margin.bound.get_sign() * effect.max_gain),
        lag,
        is_delay_dominant: false,
    };
    // A quantity with a positive maximum may be a load, which rises ever faster toward it.
    let may_grow = matches!(margin.bound, Bound::Max(max) | Bound::Capacity(max) if max > 0.0);
    // On an immediate response, feedback would only add the noise of the previous step.
    if lag.is_immediate() {
        return create_loop(0.0, if may_grow { GROWING_GAIN_FACTOR * max_gain } else { max_gain }, lag);
    }
    let delay = 1.0 + f32::from(lag.delay);
    let (is_slow, is_capacity) =
        (f32::from(lag.time_constant) >= MIN_SLOW_RATIO * delay, matches!(margin.bound, Bound::Capacity(_)));
    let is_consistent =
        max_gain <= MAX_KNOWN_SPREADS[usize::from(lag.delay >= MIN_TRANSPORT_DELAY)] * effect.gain.abs();
    let is_known = margin.has_soft_sensor || is_capacity || (is_consistent && !is_slow);
    let (factor, delayed_loop_gain) = match margin.constraint_index {
        None => (KNOWN_GAIN_FACTOR, LOAD_LOOP_GAIN),
        Some(_) if may_grow || !is_known => (GROWING_GAIN_FACTOR, DELAYED_LOOP_GAIN),
        Some(_) if margin.has_soft_sensor => (SOURCE_GAIN_FACTOR, DELAYED_LOOP_GAIN),
        Some(_) => (KNOWN_GAIN_FACTOR, DELAYED_LOOP_GAIN),
    };
    if margin.formula.is_none() || margin.is_estimated {
        return create_loop(0.0, factor * max_gain, lag.stretch_response(factor));
    }
    let changes = sample.spread_rows(16_000, 1).into_iter().map(|row| margin.values[row] - margin.values[row - 1]);
    let noise = compute_standard_deviation(&changes.filter(|change| change.is_finite()).collect::<Vec<_>>());
    let max_feedback_gain = MAX_NOISE_FRACTION * sample.get_action_range(effect.action_index) / noise;
    if is_known && (is_capacity || f32::from(lag.time_constant) < MIN_LAG_DOMINANT_RATIO * delay) {
        let feedback_gain = (delayed_loop_gain / (factor * max_gain)).min(max_feedback_gain);
        let weak_loop = create_loop(feedback_gain, factor * max_gain, lag.stretch_response(factor));
        return Loop { is_delay_dominant: true, ..weak_loop };
    }
    let slope = max_gain * lag.get_rate();
    let feedback_gain = (CORRECTION_PER_DELAY / (slope * (delay - 0.5))).min(max_feedback_gain);
    let (feedback_gain, gain) = match is_known {
        true => (feedback_gain.min(SUFFICIENT_LOOP_GAIN / (factor * max_gain)), factor * max_gain),
        // The true gain may be far below `max_gain`, so that must not weaken the feedback.
        false => (feedback_gain, max_gain.max(SUFFICIENT_LOOP_GAIN / feedback_gain)),
    };
    create_loop(feedback_gain, gain, Lag { time_constant: (gain / slope) as u16, ..lag })
}
