//! Returns control in two stages where the offsets cannot end together.
//!
//! A ramped action's offset outlasts the advice. If that offset is the main source of the saving, it uses up the plant's
//! margin, and an opposite offset of another action may compensate it, as a faster pump does for a cooler supply. Ending
//! both in one step would leave the first without the second. So the ramped action returns first.

use serde::{Deserialize, Serialize};

use super::BoundedOffset;
use crate::accounts::FORTNIGHT_CAPACITY;
use crate::settings::Settings;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// The step of the latest advice that was no part of a handover.
    start_step_index: i64,
    /// The number of later steps in which `offsets` apply.
    pub step_count: i64,
    offsets: Vec<f64>,
    /// The accounts' cumulative loss in the step `start_step_index`.
    start_loss: f64,
    /// A handover runs to its end, since advice that resumes within a smaller trust region would also cut the kept
    /// offsets at once.
    pub has_begun: bool,
}

impl Handover {
    /// Plans the handover from the advice of the step `step_index`. Returns `None` if all offsets can end together.
    pub fn from_advice(
        settings: &Settings,
        (step_index, cumulative_loss): (i64, f64),
        bounded_offsets: &[BoundedOffset],
        unit_gains: &[f32],
    ) -> Option<Self> {
        let offsets: Vec<_> = bounded_offsets.iter().map(|bounded| bounded.offset).collect();
        let is_large = |index: usize| offsets[index].abs() > settings.units[index];
        let gains = offsets.iter().zip(unit_gains).map(|(offset, &gain)| offset * f64::from(gain)).enumerate();
        let (main_index, gain) = gains.max_by(|left, right| left.1.total_cmp(&right.1))?;
        let ramp = settings.ramps[main_index].filter(|_| gain > 0.0 && is_large(main_index))?;
        let is_kept = |index: usize| offsets[main_index] * offsets[index] < 0.0 && is_large(index);
        // After its ramp, the setpoint still has to take effect.
        let settling_step_count = settings.settling_step_count as f64;
        let step_count = (offsets[main_index].abs() / ramp + 0.5 * settling_step_count).min(settling_step_count);
        (0..offsets.len()).any(is_kept).then(|| Self {
            start_step_index: step_index,
            step_count: step_count as i64,
            offsets: (0..offsets.len()).map(|index| if is_kept(index) { offsets[index] } else { 0.0 }).collect(),
            start_loss: cumulative_loss,
            has_begun: false,
        })
    }

    /// Returns the offsets of the step `step_index`, or `None` once the handover is over. The kept offsets may
    /// themselves cause the loss, so they end when it reaches the fortnight's capacity.
    pub fn continue_offsets(&mut self, step_index: i64, cumulative_loss: f64) -> Option<Vec<f64>> {
        self.has_begun = true;
        let is_due = (1..=self.step_count).contains(&(step_index - self.start_step_index));
        (is_due && cumulative_loss - self.start_loss < FORTNIGHT_CAPACITY).then(|| self.offsets.clone())
    }
}
