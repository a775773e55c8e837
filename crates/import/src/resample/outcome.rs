//! Reduces the setpoints and the rewards between two boundaries to one value each.

use std::ops::Range;

use super::{Convention, Resampler};
use crate::schema::{INVALID, MISSING};

/// A time or a distance in microseconds, and a value or a marker.
pub(super) type Reading = (i64, f64);

/// The amounts of this many steps show their interval.
pub(crate) const AMOUNT_WINDOW_STEP_COUNT: i64 = 3;

/// Returns the mean over `duration` of `readings`, each of which applies from its distance until the next one's. A
/// marker that applies for longer than `tolerance` is the result.
pub(super) fn compute_time_mean(readings: &[Reading], duration: i64, tolerance: i64) -> Option<f64> {
    let (mut mean, mut total_weight) = (None, 0);
    let get_start = |distance: i64| if distance <= tolerance { 0 } else { distance };
    let ends = readings.iter().skip(1).map(|next| get_start(next.0)).chain([duration]);
    for (&(distance, value), end) in readings.iter().zip(ends) {
        let weight = end - get_start(distance);
        if !value.is_finite() && weight > tolerance {
            return Some(value);
        } else if value.is_finite() && weight > 0 {
            total_weight += weight;
            // Unlike a sum, this form is exact for a constant value.
            let mean = mean.get_or_insert(value);
            *mean += (value - *mean) * weight as f64 / total_weight as f64;
        }
    }
    mean
}

/// Returns the sum of the `amounts` of the step over `period`, or `INVALID` if one of them may be lost, which would
/// look like a saving. They must be at most `interval_seconds` apart or, without that key, evenly spaced.
pub(super) fn sum_amounts(
    (amounts, max_amount_interval): (&[Reading], Option<i64>),
    period: Range<i64>,
    resampler: &Resampler,
) -> f64 {
    let (step, tolerance, duration) = (resampler.grid.step, resampler.grid.tolerance, period.end - period.start);
    let is_leading = resampler.convention == Convention::Leading;
    let window = AMOUNT_WINDOW_STEP_COUNT * step + tolerance;
    let (start, end) = match is_leading {
        true => (period.start - step, period.start + window),
        false => (period.end - window, period.end + tolerance),
    };
    let amounts = &amounts[amounts.partition_point(|amount| amount.0 < start)..];
    let measure_distance =
        |&(time, amount): &Reading| (if is_leading { time - period.start } else { period.end - time }, amount);
    let mut amounts: Vec<_> = amounts.iter().take_while(|amount| amount.0 <= end).map(measure_distance).collect();
    amounts.sort_by_key(|amount| amount.0);
    let [first, end] = [-tolerance, duration - tolerance].map(|bound| amounts.partition_point(|entry| entry.0 < bound));
    let sum: f64 = amounts[first..end].iter().map(|amount| amount.1).sum();
    if first == end || !sum.is_finite() {
        return amounts[first..end].iter().map(|amount| amount.1).find(|amount| !amount.is_finite()).unwrap_or(MISSING);
    }
    let mut intervals: Vec<_> = amounts[first..].windows(2).map(|pair| pair[1].0 - pair[0].0).collect();
    intervals.sort_unstable();
    let median = intervals.get(intervals.len().saturating_sub(1) / 2).copied().unwrap_or(step);
    let (first_distance, last_distance) = (amounts[first].0, amounts[end - 1].0);
    let earlier_distance = amounts[..first].last().map(|amount| amount.0);
    // The interval before a single amount shows that it is the last of a coarser export.
    let is_coarse = end == first + 1
        && first_distance <= tolerance
        && earlier_distance.is_some_and(|earlier| first_distance - earlier >= step - tolerance);
    let interval = if is_coarse { step } else { median.min(step) };
    let max_interval = max_amount_interval.map_or(3 * interval / 2, |interval| interval + tolerance);
    // The amounts beside the step count only if one that is missing between them would belong to it.
    let lacks_first = first_distance - earlier_distance.unwrap_or(-tolerance) > max_interval
        && first_distance >= interval - tolerance;
    let next_distance = amounts.get(end).map(|amount| amount.0).filter(|next| next - last_distance <= max_interval);
    let last_end = next_distance.unwrap_or(last_distance + max_amount_interval.unwrap_or(interval));
    let has_gap = |amounts: &[Reading]| amounts.windows(2).any(|pair| pair[1].0 - pair[0].0 > max_interval);
    let even_count = intervals.iter().filter(|&other| 3 * (other - median).abs() <= median).count();
    let is_uneven = 4 * even_count < 3 * intervals.len() && !is_coarse && max_amount_interval.is_none();
    if is_uneven || lacks_first || last_end < duration - tolerance || has_gap(&amounts[first..end]) {
        return INVALID;
    }
    let is_aligned = first_distance <= tolerance && last_end <= duration + tolerance;
    if is_aligned || max_amount_interval.is_some() || 4 * median > 5 * step {
        return sum;
    }
    // Amounts with their own times count by their overlap with the step. If the one that covers its start is not known
    // yet, the step is moved to the first that is.
    let has_earlier =
        first_distance > tolerance && earlier_distance.is_some_and(|earlier| first_distance - earlier <= max_interval);
    let (start, amounts) = if has_earlier { (0, &amounts[first - 1..]) } else { (first_distance, &amounts[first..]) };
    let ends = amounts.iter().skip(1).map(|next| next.0).chain([i64::MAX]);
    let (mut sum, mut covered) = (0.0, 0);
    for (&(distance, amount), end) in amounts.iter().zip(ends).take_while(|(amount, _)| amount.0 < start + duration) {
        let end = if end.saturating_sub(distance) > max_interval { distance + interval } else { end };
        let overlap = end.min(start + duration) - distance.max(start);
        (sum, covered) = (sum + amount * overlap as f64 / (end - distance) as f64, covered + overlap);
    }
    sum * duration as f64 / covered as f64
}
