//! Decides whether a log is wrong, and whether it can support an estimate.

use super::baseline::Baseline;
use super::effects::Effects;
use super::sample::Sample;
use super::variation::Variation;
use crate::statistics::{compute_mean, compute_quantile, compute_standard_deviation};

/// The length of log, in horizons, that an estimate needs.
const MIN_HORIZON_COUNT: f32 = 20.0;
/// The t-statistic that an action's effect on some outcome needs. It allows for the number of outcomes and lags.
const MIN_SIGNIFICANCE: f32 = 6.5;
/// The largest size of offsets without any effect, as a fraction of the action's standard deviation. With larger ones,
/// the log does not show what the plant's controller does.
const MAX_UNEXPLAINED_FRACTION: f32 = 0.25;
/// The offset of the newest own rows from which the baseline is outdated, as a fraction of the action's range. Smaller
/// offsets without an effect may be manual steps.
const LARGE_OFFSET: f32 = 0.05;
/// The length, in horizons, of the periods whose violation rates are compared.
const VIOLATION_HORIZON_COUNT: f32 = 150.0;
/// The amount by which the newest period's violation rate may exceed twice the usual rate.
const VIOLATION_TOLERANCE: f32 = 0.002;

/// Marks the actions without a significant effect as unusable, and returns the log's defect, if it has one.
pub fn screen_effects(
    sample: &Sample,
    baseline: &Baseline,
    variations: &[Variation],
    effects: &mut Effects,
) -> Option<String> {
    let own_rows = sample.list_own_rows();
    let own_row_count = own_rows.len();
    let min_row_count = (MIN_HORIZON_COUNT * sample.horizon).round() as usize;
    let mut log_defect = (own_row_count < min_row_count).then(|| {
        let condition = match sample.log.segments.iter().any(|segment| segment.is_terminal) {
            true => " with a next row in the same episode",
            false => "",
        };
        format!(
            "the log has {own_row_count} rows of the plant's own controller{condition}, and {min_row_count} are needed"
        )
    });
    let has_effect: Vec<bool> =
        (0..variations.len()).map(|action| effects.measure_significance(action) >= MIN_SIGNIFICANCE).collect();
    // One action's clear effect shows that the columns are aligned, so another's weak effect is less suspect.
    let is_aligned = has_effect.contains(&true);
    for (action, variation) in variations.iter().enumerate() {
        let filter = effects.filters[action];
        let has_no_effect = variation.is_usable && !has_effect[action];
        let own_offsets: Vec<f32> = own_rows.iter().map(|&row| baseline.offsets[(row, action)]).collect();
        let max_scale = (MAX_UNEXPLAINED_FRACTION * compute_standard_deviation(&sample.copy_action(action)))
            .max(if is_aligned { 1.0 } else { 0.5 } * LARGE_OFFSET * sample.get_action_range(action));
        let has_feedback =
            sample.controlled.iter().any(|&index| baseline.policies[action].get_observation_scale()[index] > 0.0);
        // Feedback may be an echo that hides the offsets.
        let is_unexplained = (has_feedback && !is_aligned) || compute_standard_deviation(&own_offsets) > max_scale;
        if has_no_effect && !filter.has_integrator && is_unexplained {
            let name = &variation.action;
            log_defect.get_or_insert(format!("neither the reward nor a sensor responds to the logged {name}"));
        }
        // Offsets that are held for days saturate an integrator, and show nothing about timing.
        if has_no_effect || (filter.has_integrator && !filter.is_dithered) {
            effects.filters[action].inverse_scale = 0.0;
        }
    }
    log_defect
}

/// Returns why the log's own effects support no offset, although a trial may try some.
pub fn find_missing_evidence(sample: &Sample, effects: &Effects) -> Option<String> {
    let mut usable_filters = effects.filters.iter().filter(|filter| filter.is_usable()).peekable();
    if usable_filters.peek().is_none() {
        return Some("the log has no usable variation in the setpoints".into());
    }
    // Inference misses weak responses to rare changes. Such a sensor then absorbs their effect, which biases the gain.
    let inferred = sample
        .disturbances
        .iter()
        .map(|&index| &sample.task.observations[index])
        .find(|variable| variable.role.is_none());
    let variable = inferred.filter(|_| usable_filters.any(|filter| !filter.is_dithered))?;
    Some(format!("the setpoints change too rarely to infer the role of {}; declare it in the task", variable.name))
}

/// A policy file has no state, so only the next derivation can react to a change such as a weaker pump.
pub fn find_recent_change(sample: &Sample, baseline: &Baseline) -> Option<String> {
    let Sample { task, log, horizon, .. } = sample;
    let own_rows = sample.list_own_rows().into_iter().rev();
    let has_moved = |&action: &usize| {
        let offsets =
            own_rows.clone().take((MIN_HORIZON_COUNT * horizon) as usize).map(|row| baseline.offsets[(row, action)]);
        compute_quantile(offsets, 0.5).abs() > LARGE_OFFSET * sample.get_action_range(action)
    };
    let action = (0..log.action_count).find(has_moved)?;
    Some(format!("the plant's own {} has recently left its usual values", task.actions[action].name))
}

/// The logged offsets are then no longer known to be safe. The critic's limits are fitted to the new rows too.
pub fn find_recent_violations(sample: &Sample) -> Option<String> {
    let Sample { task, log, horizon, .. } = sample;
    let period_length = ((VIOLATION_HORIZON_COUNT * horizon) as usize).min(log.count_rows() / 2);
    log.constraints.iter().find_map(|constraint| {
        let flags: Vec<f32> = (0..log.count_rows()).map(|row| f32::from(constraint.get_violation(row) > 0.0)).collect();
        let rates: Vec<f32> =
            flags.rchunks_exact(period_length).map(|period| compute_mean(period.iter().copied())).collect();
        // Violations are seasonal, so the mean is too low. The maximum could already include the fault.
        let usual_rate = compute_quantile(rates[1..].iter().copied(), 0.7);
        // The pages show violations over other periods, so the reason names its own.
        (rates[0] > 2.0 * usual_rate + VIOLATION_TOLERANCE).then(|| {
            format!(
                "{} was violated in {:.2}% of the last {:.1} logged days, and in at most {:.2}% of most earlier periods \
                 of that length",
                constraint.name,
                100.0 * rates[0],
                period_length as f64 * task.step_seconds / 86_400.0,
                100.0 * usual_rate
            )
        })
    })
}
