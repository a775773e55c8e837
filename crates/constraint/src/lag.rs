//! First-order dynamics with a dead time.

use pessimist_stats::compute_mean;
use serde::{Deserialize, Serialize};

use crate::sample::Sample;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    /// The steps without a response, beyond the one between an action and the next row.
    pub delay: u16,
    /// In steps. With 0, the response is complete after the delay.
    pub time_constant: u16,
}

impl Lag {
    pub fn get_rate(self) -> f32 {
        (1.0 + f32::from(self.time_constant)).recip()
    }

    /// Returns the lag with which a gain `factor` times as large has the same initial slope. A log shows that slope
    /// better than either the gain or the time constant.
    pub fn stretch_response(self, factor: f32) -> Self {
        let time_constant = (factor / self.get_rate() - 1.0).round() as u16;
        Self { time_constant: if self.time_constant > 0 { time_constant } else { 0 }, ..self }
    }

    pub fn is_immediate(self) -> bool {
        self.count_steps() == 1
    }

    pub fn count_steps(self) -> usize {
        1 + usize::from(self.delay) + usize::from(self.time_constant)
    }

    /// Returns the output of this lag when its input is `inputs - loop_gain * output`.
    ///
    /// Each run starts in the steady state of its first inputs.
    pub fn simulate_response(self, sample: &Sample, inputs: &[f32], loop_gain: f32) -> Vec<f32> {
        let (mut outputs, rate) = (vec![0.0; inputs.len()], self.get_rate());
        for run in sample.list_runs() {
            let (inputs, outputs) = (&inputs[run.clone()], &mut outputs[run]);
            let mut output = compute_mean(inputs.iter().take(self.count_steps()).copied()) / (1.0 + loop_gain);
            for row in 0..inputs.len() {
                if let Some(source) = row.checked_sub(1 + usize::from(self.delay)) {
                    output += rate * (inputs[source] - loop_gain * outputs[source] - output);
                }
                outputs[row] = output;
            }
        }
        outputs
    }
}
