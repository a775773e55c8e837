//! Tells a log's own operation from its trial rows, with no marker in the log and no stored state.

use std::ops::Range;

use pessimist_stats::compute_mean;
use pessimist_task::{Log, Task};

use super::{GROUP_BLOCK_COUNT, Schedule, TrialConfig};

/// The actions follow the dither if their self-normalised correlation with it exceeds this.
const MIN_DITHER_SCORE: f64 = 4.0;
/// The reference value of the CUSUM, as a fraction of the trial's mean product. It is below a half, because the
/// policy's share, and with it the mean, can be smaller at the start of a trial.
const CUSUM_REFERENCE_FRACTION: f64 = 0.25;
/// The CUSUM, in mean products, from which the optional baseline blocks count as the policy's. One dithered action adds
/// about five in a block.
const THINNING_THRESHOLD: f64 = 10.0;

impl TrialConfig {
    pub fn has_dither(&self) -> bool {
        self.amplitude.values().any(|&amplitude| amplitude > 0.0)
    }
}

pub struct OwnRows {
    schedule: Schedule,
    trial_start_microseconds: i64,
}

impl OwnRows {
    /// Finds the start of the trial as the time from which the logged actions follow the pseudorandom dither.
    pub fn from_log(config: &TrialConfig, site_id: &str, task: &Task, log: &Log) -> Self {
        let schedule = Schedule::new(config, site_id, task.step_seconds);
        let start = DitherCorrelation::from_log(config, &schedule, task, log).find_start(i64::MIN..i64::MAX);
        let earliest_start = start.map_or(i64::MAX, |time| time - 2 * GROUP_BLOCK_COUNT * schedule.block_microseconds);
        Self { schedule, trial_start_microseconds: if config.has_dither() { earliest_start } else { i64::MIN } }
    }

    /// Returns whether the plant's own controller certainly acted at this Unix time.
    pub fn contains_row(&self, series: &str, microseconds: i64) -> bool {
        microseconds < self.trial_start_microseconds || self.schedule.is_reserved_for_baseline(series, microseconds)
    }
}

/// The bounded product of one change of the dither and the logged action's change.
struct Product {
    /// The Unix time in microseconds.
    time: i64,
    value: f64,
    /// Whether the block is the baseline's unless those are thinned.
    is_optional_baseline: bool,
}

/// The products in time order.
pub(crate) struct DitherCorrelation(Vec<Product>);

impl DitherCorrelation {
    pub fn from_log(config: &TrialConfig, schedule: &Schedule, task: &Task, log: &Log) -> Self {
        let [step, hold] = [task.step_seconds, config.get_hold_seconds(task.step_seconds)]
            .map(|seconds| ((1e6 * seconds).round() as i64).max(1));
        // A person applies advice some time after it changes.
        let delay = (hold / step / 8) as usize;
        let mut products = Vec::new();
        for action in 0..log.action_count {
            let first_index = products.len();
            for segment in &log.segments {
                let series = &log.series_names[segment.series_index];
                for row in segment.start_row + 1..segment.end_row.saturating_sub(delay) {
                    let time = log.timestamps[row];
                    if time.rem_euclid(hold) < step && !schedule.is_reserved_for_baseline(series, time) {
                        let [level, previous_level] =
                            [0, 1].map(|lag| schedule.draw_dither_level(series, action, time.div_euclid(hold) - lag));
                        let change = log.get_action(row + delay)[action] - log.get_action(row - 1)[action];
                        let rank = schedule.rank_block(series, schedule.find_block_index(time));
                        products.push(Product {
                            time,
                            value: (level - previous_level) * f64::from(change),
                            is_optional_baseline: rank == GROUP_BLOCK_COUNT - 1,
                        });
                    }
                }
            }
            let products = &mut products[first_index..];
            let scale = products.iter().map(|product| product.value.abs()).sum::<f64>() / products.len() as f64;
            products
                .iter_mut()
                .for_each(|Product { value, .. }| *value = (0.3 * *value / scale.max(f64::MIN_POSITIVE)).tanh());
        }
        products.sort_by_key(|product| product.time);
        Self(products)
    }

    fn select_products(&self, times: Range<i64>) -> &[Product] {
        let [first, end] = [times.start, times.end].map(|bound| self.0.partition_point(|product| product.time < bound));
        &self.0[first..end]
    }

    /// Returns the time from which the policy may have had the optional baseline blocks of a `trial` that
    /// [`Self::find_start`] found. An early answer costs only precision, so the evidence need not be significant.
    pub fn find_thinning_start(&self, trial: Range<i64>) -> Option<i64> {
        let (optional, others): (Vec<&Product>, Vec<_>) =
            self.select_products(trial).iter().partition(|product| product.is_optional_baseline);
        let mean = compute_mean(others.iter().map(|product| product.value));
        // One CUSUM raises the alarm. The other has a lower reference, so its last reset is rarely too late.
        let (mut alarm_cusum, mut start_cusum, mut start) = (0.0, 0.0, None);
        for product in optional {
            alarm_cusum = f64::max(alarm_cusum + product.value / mean - 0.5, 0.0);
            start_cusum = f64::max(start_cusum + product.value / mean - CUSUM_REFERENCE_FRACTION, 0.0);
            start = start.or(Some(product.time)).filter(|_| start_cusum > 0.0);
            if alarm_cusum > THINNING_THRESHOLD {
                break;
            }
        }
        start
    }

    /// Returns the time in `times` from which the actions follow the dither, if they do.
    pub fn find_start(&self, times: Range<i64>) -> Option<i64> {
        // The count, sum and sum of squares from each time to the end.
        let suffixes =
            self.select_products(times).iter().rev().scan([0.0; 3], |sums, &Product { time, value: product, .. }| {
                *sums = [sums[0] + 1.0, sums[1] + product, sums[2] + product * product];
                Some((time, *sums))
            });
        let find_best_suffix = |compute_score: &dyn Fn([f64; 3]) -> f64| {
            suffixes.clone().max_by(|left, right| compute_score(left.1).total_cmp(&compute_score(right.1)))
        };
        let compute_score = |[_, sum, square_sum]: [f64; 3]| sum / square_sum.sqrt().max(f64::MIN_POSITIVE);
        let (_, sums) = find_best_suffix(&compute_score).filter(|&(_, sums)| compute_score(sums) > MIN_DITHER_SCORE)?;
        // Unlike the score's maximum, that of the CUSUM is as sharp after a year as after a week.
        let reference = CUSUM_REFERENCE_FRACTION * sums[1] / sums[0];
        find_best_suffix(&|[count, sum, _]| sum - reference * count).map(|(time, _)| time)
    }
}
