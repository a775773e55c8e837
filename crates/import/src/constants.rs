//! Estimates a site's constants from its log, and compares them with its config.

use crate::align::AlignedRows;
use crate::derive::ExpressionEvaluator;
use crate::schema::{Estimator, Slot};
use crate::settings::Settings;
use crate::{ImportErrorKind, WarningKind};

/// The fewest rows that a check samples from a long log.
const MIN_SAMPLE_COUNT: usize = 30_000;
/// A constant that is wrong by this many tolerances is an error, not a warning. A log of one season must stay below it.
const ERROR_TOLERANCE_FACTOR: f64 = 12.0;

/// Must be called after the task's expressions are evaluated.
pub(crate) fn estimate_constants(rows: &mut AlignedRows, settings: &Settings) {
    let mut estimates = Vec::new();
    for estimator in &settings.schema.estimators {
        let field = &settings.schema.fields[estimator.field_index];
        let Some(estimate) = compute_estimate(estimator, &estimates, rows, settings) else { continue };
        let (name, report) = (&field.name, &mut rows.report);
        if !field.check_range(estimate).is_finite() {
            // Later estimates may read this one.
            return report.add_error(ImportErrorKind::InvalidValue, Some(name), || {
                format!(
                    "the log gives {name} = {estimate}, outside the task's range of {} to {}; check the tags and units \
                     of the columns in its estimate",
                    field.min as f32, field.max as f32
                )
            });
        }
        estimates.push((field.slot, estimate));
        let Some(expression) = &field.expression else { continue };
        report.estimated_constants.insert(name.clone(), estimate);
        let Some(tolerance) = estimator.tolerance.filter(|_| !settings.lacks_site_value(name)) else { continue };
        let value = expression.compute_value(&[]);
        let format_message = || {
            format!(
                "constants.{name} is {value}, but the log gives {estimate}. If the tags and units are right, run \
                 `pessimist check-log --write-constants`; after a change of equipment, first set equipment_changed"
            )
        };
        let tolerance_count = (value - estimate).abs() / (tolerance * value.abs().min(estimate.abs()));
        if tolerance_count > ERROR_TOLERANCE_FACTOR {
            report.add_error(ImportErrorKind::InvalidSettings, Some(name), format_message);
        } else if tolerance_count > 1.0 {
            report.add_warning(WarningKind::OutdatedConstant, Some(name), format_message);
        }
    }
}

/// `earlier_estimates` replace the site's values in the estimator's expressions.
fn compute_estimate(
    estimator: &Estimator,
    earlier_estimates: &[(Slot, f64)],
    AlignedRows { table, chains, .. }: &AlignedRows,
    settings: &Settings,
) -> Option<f64> {
    let [numerator, denominator] =
        estimator.operands.each_ref().map(|field| ExpressionEvaluator::new(field, earlier_estimates));
    let mut evaluators = [numerator?, denominator?];
    let rows = chains.iter().flat_map(|chain| chain.rows.clone().map(|row| (row, &chain.rows)));
    let mut sums = [0.0; 2];
    // A stride without the factors 2 and 3 does not alias with the daily cycle.
    for (row, chain) in rows.step_by(table.count_rows() / (6 * MIN_SAMPLE_COUNT) * 6 + 1) {
        let is_stopped = table.is_stopped(row, &settings.schema);
        let values = evaluators.each_mut().map(|evaluator| evaluator.evaluate_row(table, row, chain, settings));
        if !is_stopped && values.iter().all(|value| value.is_finite()) {
            sums = [sums[0] + values[0], sums[1] + values[1]];
        }
    }
    round_estimate(sums[0] / sums[1])
}

/// Rounds to four significant digits. Returns `None` for NaN.
pub(crate) fn round_estimate(estimate: f64) -> Option<f64> {
    format!("{estimate:.3e}").parse().ok().filter(|estimate: &f64| !estimate.is_nan())
}
