//! How far an action lies outside those that the log shows in the same state.

use pessimist_nn::Mlp;
use pessimist_task::Log;

use super::encoding::Encoding;
use super::training::{Transition, train_network};

/// The share of logged actions beyond each end of the supported range.
const TAIL_SHARE: f32 = 0.005;
/// Beyond this many standard deviations the models know nothing either way. Without a limit, a harmless excess in one
/// action would hide a small and harmful one in another.
const MAX_DISTANCE: f32 = 0.3;
const STEP_COUNT: usize = 5_000;

/// Trains a network that maps a state to a low and a high quantile of each action.
pub(super) fn train_support(log: &Log, encoding: &Encoding) -> Mlp {
    let write_input = |transition: &Transition, input: &mut [f32]| encoding.write_state(transition.state, input);
    let write_gradient = |transition: &Transition, output: &[f32], gradient: &mut [f32]| {
        let ranges = output.as_chunks().0.iter().zip(gradient.as_chunks_mut().0);
        for ((&[low, high], gradient), action) in ranges.zip(encoding.normalize_action(transition.action)) {
            // The gradient of the pinball loss.
            *gradient = [f32::from(action < low) - TAIL_SHARE, TAIL_SHARE - f32::from(action > high)];
        }
    };
    let widths = [log.observation_count, 64, 64, 2 * log.action_count];
    train_network(log, &widths, STEP_COUNT, 0, write_input, write_gradient)
}

/// Returns the summed distance of `action` from the support network's `output`, in standard deviations of the log.
pub(super) fn measure_distance(encoding: &Encoding, output: &[f32], action: &[f32]) -> f32 {
    let pairs = output.as_chunks().0.iter().zip(encoding.normalize_action(action));
    pairs.map(|(&[low, high], action)| (low - action).max(action - high).clamp(0.0, MAX_DISTANCE)).sum()
}
