//! Tells a log's own operation from its trial rows, with no marker in the log and no stored state.

use pessimist_task::{Log, Task};

use super::{GROUP_BLOCK_COUNT, Schedule, TrialConfig};

/// The actions follow the dither if their self-normalised correlation with it exceeds this.
const MIN_DITHER_SCORE: f64 = 4.0;

pub struct OwnRows {
    schedule: Schedule,
    trial_start_microseconds: i64,
}

impl OwnRows {
    /// Finds the start of the trial as the time from which the logged actions follow the pseudorandom dither.
    pub fn from_log(config: &TrialConfig, site_id: &str, task: &Task, log: &Log) -> Self {
        let schedule = Schedule::new(config, site_id, task.step_seconds);
        let [step, hold] = [task.step_seconds, config.get_hold_seconds(task.step_seconds)]
            .map(|seconds| ((1e6 * seconds).round() as i64).max(1));
        // A person applies advice some time after it changes.
        let delay = (hold / step / 8) as usize;
        let mut products: Vec<(i64, f64)> = Vec::new();
        for action in 0..log.action_count {
            let first_index = products.len();
            for segment in &log.segments {
                let series = &log.series_names[segment.series_index];
                for row in segment.start_row + 1..segment.end_row.saturating_sub(delay) {
                    let time = segment.start_microseconds + (row - segment.start_row) as i64 * step;
                    if time.rem_euclid(hold) < step && !schedule.is_reserved_for_baseline(series, time) {
                        let [level, previous_level] =
                            [0, 1].map(|lag| schedule.draw_dither_level(series, action, time.div_euclid(hold) - lag));
                        let change = log.get_action(row + delay)[action] - log.get_action(row - 1)[action];
                        products.push((time, (level - previous_level) * f64::from(change)));
                    }
                }
            }
            let products = &mut products[first_index..];
            let scale = products.iter().map(|product| product.1.abs()).sum::<f64>() / products.len() as f64;
            products.iter_mut().for_each(|(_, value)| *value = (0.3 * *value / scale.max(f64::MIN_POSITIVE)).tanh());
        }
        products.sort_by_key(|&(time, _)| std::cmp::Reverse(time));
        let (mut sum, mut square_sum, mut best) = (0.0, 0.0, (MIN_DITHER_SCORE, i64::MAX));
        for (time, product) in products {
            (sum, square_sum) = (sum + product, square_sum + product * product);
            // The factor keeps noise in earlier rows from moving the start.
            if sum / square_sum.sqrt() > 1.01 * best.0 {
                best = (sum / square_sum.sqrt(), time - 2 * GROUP_BLOCK_COUNT * schedule.block_microseconds);
            }
        }
        let has_dither = config.amplitude.values().any(|&amplitude| amplitude > 0.0);
        Self { schedule, trial_start_microseconds: if has_dither { best.1 } else { i64::MIN } }
    }

    /// Returns whether the plant's own controller certainly acted at this Unix time.
    pub fn contains_row(&self, series: &str, microseconds: i64) -> bool {
        microseconds < self.trial_start_microseconds || self.schedule.is_reserved_for_baseline(series, microseconds)
    }
}
