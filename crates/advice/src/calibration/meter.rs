//! A meter's increase belongs to all steps since its previous update, so a cost is known only for an interval between
//! two updates. The log and the live rows are divided into such intervals by the same rules.

use std::collections::BTreeMap;

use pessimist_stats::compute_mean;
use pessimist_task::{Log, Segment};
use serde::{Deserialize, Serialize};

/// An interval is a rest of the equipment if the next one's consumption per step is this many times higher. Rounding
/// explains a factor of 2.
const REST_RATE_FACTOR: f64 = 2.5;
/// The fraction of the steps in rests from which the equipment rests in normal operation.
const MIN_REST_FRACTION: f64 = 0.02;
/// The fraction of the consumption that is reported after intervals of a usual length.
const USUAL_CONSUMPTION_FRACTION: f64 = 0.98;
/// Without rests, an interval ends after this many of the longest usual ones, and at least this many hours.
const TIMEOUT_FACTOR: usize = 4;
const MIN_TIMEOUT_HOURS: usize = 2;
/// A reading is up to a step old when it appears, so only updates in the same phase of the meter's period are
/// comparable. An update in another phase ends an interval only after this many periods, or hours if those are shorter.
const MAX_MERGED_PERIOD_COUNT: usize = 8;

/// Describes [`Log::main_meter`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MeterProfile {
    pub name: String,
    /// Whether the meter usually has a new reading in every step. An interval can then start at any row.
    pub is_continuous: bool,
    /// Whether a constant reading is normal, since the equipment rests.
    pub has_rests: bool,
    /// The median number of steps between two updates, weighted by the consumption.
    period_step_count: usize,
    max_merged_step_count: usize,
    /// The steps without an update after which an interval ends.
    timeout_step_count: usize,
}

impl MeterProfile {
    /// Returns `None` if each step's reward can be taken as it is.
    pub(super) fn from_log(log: &Log, hour_step_count: usize) -> Option<Self> {
        let meter = log.main_meter.as_ref()?;
        let (mut consumption_by_length, mut rest_step_count) = (BTreeMap::<usize, f64>::new(), 0);
        for segment in &log.segments {
            let update_rows: Vec<_> = segment.get_rows().filter(|&row| meter.increases[row] != 0.0).collect();
            for rows in update_rows.windows(3) {
                let [(length, increase), (next_length, next_increase)] =
                    [1, 2].map(|index| (rows[index] - rows[index - 1], f64::from(meter.increases[rows[index]].abs())));
                if length > next_length
                    && next_increase * length as f64 > REST_RATE_FACTOR * increase * next_length as f64
                {
                    rest_step_count += length;
                } else {
                    *consumption_by_length.entry(length).or_default() += increase;
                }
            }
        }
        let find_length = |fraction: f64| {
            let mut remainder = fraction * consumption_by_length.values().sum::<f64>();
            consumption_by_length.iter().find_map(|(&length, consumption)| {
                remainder -= consumption;
                (remainder <= 0.0).then_some(length)
            })
        };
        let (period_step_count, usual_step_count) = (find_length(0.5)?, find_length(USUAL_CONSUMPTION_FRACTION)?);
        let (is_continuous, has_rests) =
            (usual_step_count == 1, rest_step_count as f64 > MIN_REST_FRACTION * log.count_transitions() as f64);
        let profile = Self {
            name: meter.name.clone(),
            is_continuous,
            has_rests,
            period_step_count,
            max_merged_step_count: MAX_MERGED_PERIOD_COUNT * period_step_count.min(hour_step_count),
            timeout_step_count: match has_rests {
                // A multiple of the period keeps the phase through a rest.
                true => 2 * usual_step_count.next_multiple_of(period_step_count),
                false => (TIMEOUT_FACTOR * usual_step_count).max(MIN_TIMEOUT_HOURS * hour_step_count),
            },
        };
        (!(is_continuous && has_rests)).then_some(profile)
    }

    /// Returns the rewards of `log` as the means of their intervals. A reward in no whole interval is NaN.
    pub(super) fn average_rewards(&self, log: &Log) -> Vec<f32> {
        let is_updated = |row: usize| log.main_meter.as_ref().is_none_or(|meter| meter.increases[row] != 0.0);
        let mut rewards = vec![f32::NAN; log.count_rows()];
        for &Segment { start_row, end_row, .. } in &log.segments {
            let mut interval = MeterInterval::default();
            for row in start_row + 1..end_row {
                if let IntervalState::Complete(step_count) = interval.advance_step(self, is_updated(row)) {
                    let rows = row - step_count..row;
                    rewards[rows.clone()].fill(compute_mean(log.rewards[rows].iter().copied()));
                }
            }
        }
        rewards
    }
}

pub(crate) enum IntervalState {
    /// The next increase may include the consumption of unknown steps. The value counts the steps since those.
    Unknown(usize),
    Pending,
    /// The step ends an interval with this many steps.
    Complete(usize),
}

/// The consecutive known steps since the latest interval ended. The default follows an unknown step.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MeterInterval {
    step_count: usize,
    /// The latest of those steps that had no update.
    unchanged_step_count: usize,
    has_known_start: bool,
}

impl MeterInterval {
    /// `is_updated` is whether the meter has a new reading at the end of the step.
    pub fn advance_step(&mut self, profile: &MeterProfile, is_updated: bool) -> IntervalState {
        let (step_count, has_known_start) = (self.step_count + 1, self.has_known_start || profile.is_continuous);
        let unchanged_step_count = if is_updated { 0 } else { self.unchanged_step_count + 1 };
        let is_comparable = !has_known_start
            || step_count.is_multiple_of(profile.period_step_count)
            || step_count >= profile.max_merged_step_count;
        let is_complete = (is_updated && is_comparable) || unchanged_step_count >= profile.timeout_step_count;
        *self = match is_complete {
            true => Self { has_known_start: true, ..Self::default() },
            false => Self { step_count, unchanged_step_count, has_known_start },
        };
        match (has_known_start, is_complete) {
            (false, _) => IntervalState::Unknown(step_count),
            (true, false) => IntervalState::Pending,
            (true, true) => IntervalState::Complete(step_count),
        }
    }
}
