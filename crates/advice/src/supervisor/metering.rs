//! Keeps the steps whose cost the meter has not reported yet.

use serde::{Deserialize, Serialize};

use crate::calibration::{MeterInterval, Residual};

/// The mean over `step_count` consecutive steps.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Measurement {
    pub residual: Residual,
    pub step_count: usize,
    /// Whether an offset may have affected any of the steps.
    pub is_charged: bool,
    pub has_suspect_zero: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PendingSteps {
    pub interval: MeterInterval,
    pub steps: Vec<Measurement>,
}

impl PendingSteps {
    /// Removes the pending steps, and returns their mean with `last_step`.
    pub fn complete_interval(&mut self, last_step: Measurement) -> Measurement {
        let mut steps = std::mem::take(&mut self.steps);
        steps.push(last_step);
        Measurement {
            residual: Residual::compute_mean(&steps.iter().map(|step| step.residual).collect::<Vec<_>>()),
            step_count: steps.len(),
            is_charged: steps.iter().any(|step| step.is_charged),
            has_suspect_zero: steps.iter().any(|step| step.has_suspect_zero),
        }
    }
}
