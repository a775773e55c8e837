//! Turns the evaluators' gains into one score that a quarter of them cannot set.

use pessimist_stats::{compute_mean, compute_quantile};

/// The distance from the median, in median absolute deviations, from which a site's value is an outlier. Where most
/// sites agree exactly, even a minority of over a quarter then has no effect.
const MAX_DEVIATION_RATIO: f32 = 3.0;

/// Each evaluating site's estimated gain under one policy, as a fraction of the cost that it can control.
#[derive(Clone, Debug, PartialEq)]
pub struct SiteGains(pub Vec<f32>);

/// Scores versions by each evaluator's gain over the release.
///
/// False evaluators can move a robust mean across the honest values. The gains of unlike plants differ by more than the
/// gate's 2%, but their changes since the release differ far less.
pub struct FleetScale {
    release: SiteGains,
    max_false_count: usize,
}

impl FleetScale {
    /// The evaluators must number over twice `max_false_count`. Without a release, each gain in `release` is 0.
    pub fn new(release: SiteGains, max_false_count: usize) -> Self {
        Self { release, max_false_count }
    }

    /// Returns -1, plus the release's median gain, plus the mean change since the release without the `max_false_count`
    /// lowest and highest. The sum is limited to the range of `gains` without their `max_false_count` lowest and
    /// highest, which lies within the honest gains' range.
    pub fn compute_score(&self, gains: &SiteGains) -> f64 {
        let [first, last] = [self.max_false_count, gains.0.len() - 1 - self.max_false_count];
        let losses = self.list_losses(&self.release, gains, limit_deviation);
        let [release, gains] = [&self.release, gains].map(|gains| sort_values(gains.0.clone()));
        // With the lower median, the limit never puts a version that every honest evaluator prefers below the release.
        let gain = release[(release.len() - 1) / 2] - compute_mean(losses[first..=last].iter().copied());
        f64::from(gain.max(gains[first]).min(gains[last])) - 1.0
    }

    /// Returns the score that `candidate` must come within 2% of: that of `version`, or more if the evaluators' losses
    /// say so.
    ///
    /// False evaluators can move each score within the honest range, and so hide a loss between two scores. So this
    /// also takes the mean of the evaluators' losses without the `max_false_count` lowest. Nothing trims the highest
    /// losses, so up to `max_false_count` outliers count as the median.
    pub fn compute_paired_score(&self, version: &SiteGains, candidate: &SiteGains) -> f64 {
        let losses =
            self.list_losses(version, candidate, |deviation, limit| deviation * f32::from(deviation.abs() <= limit));
        let loss = compute_mean(losses[self.max_false_count..].iter().copied());
        self.compute_score(version).max(self.compute_score(candidate) + f64::from(loss))
    }

    /// Returns each evaluator's gain in `earlier` minus that in `later`, in ascending order. `map_deviation` replaces
    /// each deviation from their median, and also gets the limit beyond which that is an outlier.
    ///
    /// If over `max_false_count` evaluators share a loss, one of them is honest. So however closely the others agree,
    /// that loss counts up to the outlier limit of the gains themselves.
    fn list_losses(&self, earlier: &SiteGains, later: &SiteGains, map_deviation: fn(f32, f32) -> f32) -> Vec<f32> {
        let losses = sort_values(earlier.0.iter().zip(&later.0).map(|(earlier, later)| earlier - later).collect());
        let median = compute_quantile(losses.iter().copied(), 0.5);
        let [limit, earlier_limit, later_limit] =
            [&losses, &earlier.0, &later.0].map(|values| find_outlier_limit(values));
        let shared_deviation =
            (losses[losses.len() - 1 - self.max_false_count] - median).min(earlier_limit.max(later_limit));
        let map_loss = |loss: &f32| match loss - median {
            deviation if deviation > 0.0 && shared_deviation > limit => median + deviation.min(shared_deviation),
            deviation => median + map_deviation(deviation, limit),
        };
        sort_values(losses.iter().map(map_loss).collect())
    }
}

fn sort_values(mut values: Vec<f32>) -> Vec<f32> {
    values.sort_by(f32::total_cmp);
    values
}

fn find_outlier_limit(values: &[f32]) -> f32 {
    let median = compute_quantile(values.iter().copied(), 0.5);
    MAX_DEVIATION_RATIO * compute_quantile(values.iter().map(|value| (value - median).abs()), 0.5)
}

/// Hampel's redescending function: `deviation` up to `limit`, constant up to twice that, and 0 from four times. A score
/// must be continuous, or the gate could refuse even the shortest step.
fn limit_deviation(deviation: f32, limit: f32) -> f32 {
    let bound = (2.0 * limit - 0.5 * deviation.abs()).max(0.0).min(limit);
    deviation.max(-bound).min(bound)
}
