//! How often the plant stops, or cannot read a constraint, under its own controller. The allowances start from these.

use std::collections::{BTreeMap, BTreeSet};

use pessimist_task::{Log, Segment};
use serde::{Deserialize, Serialize};

use crate::FALLBACK_STEP_COUNT;
use crate::settings::HOURS_PER_DAY;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct OwnRates {
    /// The rate of stops in the fortnight with the most, since they cluster in one season.
    pub stops_per_hour: f64,
    /// The fraction of the steps in which a constraint has been unreadable for no longer than a fallback, as the
    /// allowance counts.
    pub unreadable_fraction: f64,
    /// The fraction of the steps in which the running plant has lacked a usable row for no longer than a fallback.
    #[serde(default)]
    pub gap_fraction: f64,
}

impl OwnRates {
    /// `own_rows` are the transitions of the plant's own controller.
    pub(super) fn from_log(log: &Log, own_rows: &[usize], step_seconds: f64, steps_per_hour: f64) -> Self {
        let (step, fortnight_step_count) = ((1e6 * step_seconds) as i64, 14.0 * HOURS_PER_DAY * steps_per_hour);
        let find_step = |microseconds: i64| (microseconds + step / 2).div_euclid(step);
        let stop_steps: BTreeSet<_> = log.stopped_periods.iter().map(|period| find_step(period.start)).collect();
        let is_unreadable = |row: usize| log.constraints.iter().any(|constraint| constraint.values[row].is_nan());
        let (mut stop_counts, mut run_length, mut unreadable_count) = (BTreeMap::<i64, f64>::new(), 0, 0);
        for (index, &row) in own_rows.iter().enumerate() {
            let next_step = find_step(log.timestamps[row]) + 1;
            // The step in which the plant stops may be no transition.
            let is_last = own_rows.get(index + 1) != Some(&(row + 1));
            if is_last && stop_steps.range(next_step..=next_step + 1).next().is_some() {
                *stop_counts.entry(next_step.div_euclid(fortnight_step_count as i64)).or_default() += 1.0;
            }
            run_length = if is_unreadable(row) { run_length + 1 } else { 0 };
            unreadable_count += usize::from((1..=FALLBACK_STEP_COUNT).contains(&run_length));
        }
        // Import drops the steps in which a required sensor has no reading, so each remaining gap counts too.
        // One that follows advice must not raise the allowance of that advice.
        let is_own = |segment: &Segment| own_rows.binary_search(&segment.end_row.saturating_sub(2)).is_ok();
        let pairs = log.segments.windows(2).filter(|pair| pair[0].series_index == pair[1].series_index);
        let gaps = pairs
            .filter(|pair| is_own(&pair[0]))
            .map(|pair| find_step(log.timestamps[pair[0].end_row - 1])..find_step(log.timestamps[pair[1].start_row]));
        let gap_step_count: i64 = gaps
            .filter(|gap| !gap.is_empty() && stop_steps.range(gap.clone()).next().is_none())
            .map(|gap| (gap.end - gap.start - 1).min(FALLBACK_STEP_COUNT as i64))
            .sum();
        let gap_fraction = gap_step_count as f64 / (own_rows.len() as f64 + gap_step_count as f64);
        Self {
            gap_fraction,
            stops_per_hour: stop_counts.into_values().fold(0.0, f64::max) / (14.0 * HOURS_PER_DAY),
            unreadable_fraction: unreadable_count as f64 / own_rows.len() as f64 + gap_fraction,
        }
    }
}
