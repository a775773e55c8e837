//! Checks a site's reward against its own history.

use super::sample::estimate_log_index;
use super::training_set::TrainingSet;
use crate::random::Generator;
use crate::reward_history::GAIN_PERIOD_COUNT;
use crate::statistics::{MIN_R_SQUARED, compute_mean, compute_root_mean_square};
use crate::training::{SMALL_WIDTHS, TrainingOptions, create_architecture, create_network, draw_runs, take_rows};
use crate::upload::RewardChange;

/// The learning rate of a period's gain, per row.
const GAIN_LEARNING_RATE: f32 = 0.003;

/// Fits `reward = gain(period) * f(input)` over consecutive periods of the log, and describes the gains.
///
/// The periods divide the whole log's `transition_count` evenly, and not the sample in `set`, which favors new rows. So
/// the merge compares large and small logs at one resolution.
pub fn measure_reward_change(
    set: &TrainingSet,
    transition_count: usize,
    generator: &mut Generator,
) -> (RewardChange, Option<usize>) {
    let TrainingSet { order, dataset, features, residuals } = set;
    let transitions = &dataset.transitions;
    let column = transitions.columns.get_reward();
    let scale = dataset.residual_scales[column];
    let mean_square = compute_root_mean_square(transitions.outcomes.iterate_rows().map(|row| row[column])).powi(2);
    let rewards = take_rows(&transitions.outcomes, &order.rows, column..column + 1);
    let mut gains = [1.0_f32; GAIN_PERIOD_COUNT];
    let mut network = create_network(create_architecture(features.get_column_count(), &SMALL_WIDTHS, 1), generator);
    TrainingOptions::from_row_count(transitions.count_rows()).train_on_batches(
        &mut network,
        features,
        residuals,
        |indices| draw_runs(indices, 0..order.training_count, generator),
        |index, output, gradient| {
            let reward = rewards[(index, 0)];
            let prediction = reward + scale * (output[0] - residuals[(index, column)]);
            let log_index = estimate_log_index(order.rows[index], transitions.count_rows(), transition_count);
            let gain = &mut gains[log_index * GAIN_PERIOD_COUNT / transition_count];
            gradient[0] = ((*gain * prediction - reward) / scale).clamp(-1.0, 1.0);
            *gain -= GAIN_LEARNING_RATE * gradient[0] * scale * prediction / (mean_square + 1.0);
        },
    );
    describe_gains(&gains)
}

/// Fits a line and a step at each index to `gains`, and returns the best fit's relative size if it explains most of
/// their variance. The second result is the number of gains after a step.
fn describe_gains(gains: &[f32]) -> (RewardChange, Option<usize>) {
    let mean = compute_mean(gains.iter().copied());
    let variance = compute_mean(gains.iter().map(|gain| (gain - mean).powi(2)));
    let fit_shape = |get_value: &dyn Fn(usize) -> f32| {
        let center = compute_mean((0..gains.len()).map(get_value));
        let covariance = compute_mean(gains.iter().enumerate().map(|(index, gain)| (gain - mean) * get_value(index)));
        let size = covariance / compute_mean((0..gains.len()).map(|index| (get_value(index) - center).powi(2)));
        (size * covariance, size / mean.max(0.1))
    };
    let (explained_variance, drift) = fit_shape(&|index| index as f32 / gains.len() as f32);
    // A single period at either end is noisy, so it counts as half a step. Ignoring it would split the sites that share a
    // recent change into those that report it and those that report none.
    let fit_step = |start: usize| fit_shape(&|index| f32::from(index >= start));
    let fits = (1..gains.len()).map(|start| {
        let change = RewardChange { drift: 0.0, step: fit_step(start.clamp(2, gains.len() - 2)).1 };
        (fit_step(start).0, (change, Some(gains.len() - start)))
    });
    let best = fits
        .chain([(explained_variance, (RewardChange { drift, step: 0.0 }, None))])
        .max_by(|left, right| left.0.total_cmp(&right.0));
    best.filter(|fit| fit.0 > MIN_R_SQUARED * variance).map(|fit| fit.1).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::upload::MIN_REWARD_CHANGE;

    #[test]
    fn gains_are_described_as_a_step_a_drift_or_neither() {
        assert_eq!(describe_gains(&[0.75, 0.75, 1.25, 1.25]).0, RewardChange { drift: 0.0, step: 0.5 });
        assert_eq!(describe_gains(&[0.625, 0.875, 1.125, 1.375]).0, RewardChange { drift: 1.0, step: 0.0 });
        assert_eq!(describe_gains(&[0.8, 1.2, 0.8, 1.2, 0.8, 1.2]).0, RewardChange::default());
    }

    /// See `journal/bugs/fixed/learner/bug-shared-price-rise-flags-site.md`.
    #[test]
    fn a_price_rise_on_any_date_has_a_similar_size_in_a_large_and_a_small_log() {
        const SAMPLE_COUNT: usize = 1600;
        // Returns the size of a rise by 40% in the newest `fraction` of a log of `total_count` transitions.
        let measure_size = |total_count: usize, fraction: f32| {
            // The sample holds the newest quarter of its rows, and evenly spaced older ones.
            let list_gains = |period: usize| {
                let indices = (0..SAMPLE_COUNT).filter(move |&index| {
                    estimate_log_index(index, SAMPLE_COUNT, total_count) * GAIN_PERIOD_COUNT / total_count == period
                });
                indices.map(move |index| {
                    let log_index = if index < 1200 {
                        index * (total_count - 400) / 1200
                    } else {
                        total_count - SAMPLE_COUNT + index
                    };
                    if log_index as f32 >= (1.0 - fraction) * total_count as f32 { 1.4 } else { 1.0 }
                })
            };
            let gains: Vec<f32> = (0..GAIN_PERIOD_COUNT).map(|period| compute_mean(list_gains(period))).collect();
            describe_gains(&gains).0.get_size()
        };
        for (total_count, percent) in [3000, 30_000].into_iter().flat_map(|count| (1..100).map(move |n| (count, n))) {
            let [large, small] = [total_count, SAMPLE_COUNT].map(|count| measure_size(count, percent as f32 / 100.0));
            assert!(
                large < 2.0 * (MIN_REWARD_CHANGE + small) && small < 2.0 * (MIN_REWARD_CHANGE + large),
                "sizes {large} and {small} for total_count {total_count} and a rise in the last {percent}%"
            );
        }
        assert!(measure_size(SAMPLE_COUNT, 0.06) > 0.15);
    }
}
