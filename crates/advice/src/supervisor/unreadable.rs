//! Tells a violation beyond a sensor's range, which has no valid reading, from a failure of the sensor.
//!
//! A failure is independent of who controls the plant. A violation recurs while the policy acts.

use serde::{Deserialize, Serialize};

use super::FALLBACK_STEP_COUNT;
use crate::settings::{HOURS_PER_DAY, Settings};

/// The log-likelihood ratio from which missing readings count as caused by advice: one in a million by chance.
const MIN_DEPENDENCE_LOG_RATIO: f64 = 13.8;
/// Subtracted for each gap, so that gaps at a plant that is nearly always advised add up to nothing.
const DEPENDENCE_DRIFT: f64 = 0.3;
/// Under that drift, gaps with a longer period than this add up to nothing.
const CONFIRMATION_STEP_COUNT: usize = 4 * FALLBACK_STEP_COUNT;
/// One confirmation can fall into a schedule's nightly pause, but then the next does not.
const REQUIRED_CONFIRMATION_COUNT: usize = 2;

/// A cumulative sum test of whether a reading goes missing only under advice, as if its sensor reports `Bad` on overrange.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct GapDependence {
    /// The steps with a reading since the latest gap, under the own controller and under advice.
    step_counts: [usize; 2],
    log_ratio: f64,
    /// The steps that the own controller must still pass without a gap. Each gap starts a fallback, so gaps on a
    /// schedule also begin only under advice, until that controller acts for longer than their period.
    confirmation_step_count: usize,
    /// The consecutive gaps at which `log_ratio` was high enough.
    suspect_gap_count: usize,
}

impl GapDependence {
    /// Returns whether the gaps depend on advice.
    pub fn observe_step(&mut self, is_missing: bool, was_advised: bool) -> bool {
        let [own_step_count, advised_step_count] = self.step_counts;
        if !is_missing {
            self.step_counts[usize::from(was_advised)] += 1;
            self.confirmation_step_count = self.confirmation_step_count.saturating_sub(usize::from(!was_advised));
        } else if own_step_count + advised_step_count > 0 {
            // This is the probability that an independent gap starts in an advised step.
            let advised_fraction = (advised_step_count + 1) as f64 / (own_step_count + advised_step_count + 1) as f64;
            let log_ratio = if was_advised { self.log_ratio - advised_fraction.ln() - DEPENDENCE_DRIFT } else { 0.0 };
            let suspect_gap_count = if log_ratio >= MIN_DEPENDENCE_LOG_RATIO { self.suspect_gap_count + 1 } else { 0 };
            let needs_confirmation = (1..=REQUIRED_CONFIRMATION_COUNT).contains(&suspect_gap_count);
            *self = Self {
                step_counts: [0; 2],
                log_ratio: log_ratio.clamp(0.0, 2.0 * MIN_DEPENDENCE_LOG_RATIO),
                confirmation_step_count: usize::from(needs_confirmation) * CONFIRMATION_STEP_COUNT,
                suspect_gap_count,
            };
        }
        self.suspect_gap_count > REQUIRED_CONFIRMATION_COUNT
    }

    pub fn needs_own_controller(&self) -> bool {
        self.confirmation_step_count > 0
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct UnreadableTracker {
    #[serde(default)]
    pub gap_dependence: GapDependence,
    /// The latest valid distance to the bound.
    pub known_distance: Option<f64>,
    /// The consecutive steps without a valid reading.
    step_count: usize,
    /// Whether those steps count as a violation.
    is_violation: bool,
    /// The advised steps within which another unreadable step is a recurrence.
    recurrence_step_count: usize,
    /// The steps that count only once they recur.
    deferred_step_count: usize,
}

impl UnreadableTracker {
    /// Returns how many steps of violation this step reveals. `was_advised` is whether the policy controlled it.
    pub fn observe_step(
        &mut self,
        settings: &Settings,
        distance: f64,
        is_unreadable: bool,
        was_advised: bool,
    ) -> usize {
        if !is_unreadable {
            self.known_distance = distance.is_finite().then_some(distance).or(self.known_distance);
            self.recurrence_step_count = self.recurrence_step_count.saturating_sub(was_advised.into());
            self.deferred_step_count *= usize::from(self.recurrence_step_count > 0);
            self.step_count = 0;
            return 0;
        }
        if self.step_count == 0 {
            let is_recurrence = was_advised && self.recurrence_step_count > 0;
            self.is_violation = is_recurrence || self.known_distance.is_some_and(|distance| distance < 0.0);
        }
        if was_advised {
            self.recurrence_step_count = (HOURS_PER_DAY * settings.steps_per_hour) as usize;
        }
        self.step_count += 1;
        // A reading that outlasts the fallback is a failure of the sensor.
        if self.step_count > FALLBACK_STEP_COUNT {
            return 0;
        }
        self.deferred_step_count = FALLBACK_STEP_COUNT.min(self.deferred_step_count + 1);
        if self.is_violation { std::mem::take(&mut self.deferred_step_count) } else { 0 }
    }
}
