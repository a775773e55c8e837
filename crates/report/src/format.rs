//! Text forms of the values in the pages.

use pessimist_task::Task;
use pessimist_types::GainInterval;
use serde::Serialize;

/// Stands for an absent value in a table.
pub const ABSENT: &str = "–";

/// Formats `score` with five significant digits, since a task's scores can have any scale.
pub fn format_score(score: f64) -> String {
    let leading_exponent = if score == 0.0 { 0.0 } else { score.abs().log10().floor() };
    format!("{score:.*}", (4.0 - leading_exponent).clamp(0.0, 12.0) as usize)
}

pub fn format_utc_time(time_ms: u64) -> String {
    let timestamp = jiff::Timestamp::from_millisecond(time_ms as i64);
    timestamp.map_or(ABSENT.into(), |timestamp| timestamp.strftime("%Y-%m-%d %H:%M:%S UTC").to_string())
}

pub fn format_interval(start_ms: u64, end_ms: u64) -> String {
    match end_ms.saturating_sub(start_ms) as f64 / 1000.0 {
        seconds if seconds < 10.0 => format!("{seconds:.1} s"),
        seconds if seconds < 120.0 => format!("{seconds:.0} s"),
        seconds if seconds < 7200.0 => format!("{:.0} min", seconds / 60.0),
        seconds => format!("{:.0} h", seconds / 3600.0),
    }
}

pub fn format_gigabytes(byte_count: u64) -> String {
    format!("{:.1} GB", byte_count as f64 / 1e9)
}

/// Formats `value` with three significant digits, or as a whole number with thousands separators.
pub fn format_number(value: impl Into<f64>) -> String {
    let value = value.into();
    if value.abs() >= 100.0 {
        let sign = if value < 0.0 { "-" } else { "" };
        return format!("{sign}{}", format_count(value.abs().round() as usize));
    }
    format!("{value:.2e}").parse().map_or_else(|_| ABSENT.into(), |rounded: f64| (rounded + 0.0).to_string())
}

/// Formats a share of the time. Only a true 0 reads as "0%".
pub fn format_rate(percent: f64) -> String {
    match percent {
        0.0 => "0%".into(),
        ..0.01 => "<0.01%".into(),
        ..1.0 => format!("{percent:.2}%"),
        _ => format!("{percent:.1}%"),
    }
}

pub fn format_unit(unit: &str) -> String {
    unit.replace("degC", "°C").replace("degF", "°F")
}

pub fn get_reward_unit(task: Option<&Task>) -> &str {
    task.and_then(|task| task.reward_unit.as_deref()).unwrap_or("reward units")
}

pub fn format_count(count: usize) -> String {
    if count < 1000 { count.to_string() } else { format!("{},{:03}", format_count(count / 1000), count % 1000) }
}

/// Returns `count` with the singular or plural of `noun`.
pub fn format_quantity(count: usize, noun: &str) -> String {
    format!("{} {noun}{}", format_count(count), if count == 1 { "" } else { "s" })
}

pub fn format_percent_interval(GainInterval { mean, lower, upper }: GainInterval) -> String {
    format!("{mean:.1}% ({lower:.1} to {upper:.1})").replace("-0.0", "0.0")
}

pub fn format_amount_interval(GainInterval { mean, lower, upper }: GainInterval) -> String {
    format!("{} ({} to {})", format_number(mean), format_number(lower), format_number(upper))
}

pub fn name_gain(gain: f64) -> &'static str {
    if gain < 0.0 { "loss" } else { "saving" }
}

/// Describes the interval of a gain in percent without a sign, as [`describe_gain`] does its mean.
pub fn describe_bounds(percent: GainInterval) -> String {
    let [lower, upper] =
        [percent.lower, percent.upper].map(|gain| format!("a {} of {:.1}%", name_gain(gain), gain.abs()));
    format!("With 90% confidence, it lies between {lower} and {upper}.")
}

/// Describes a model's estimate in percent. Its interval is left out, since the model's error often exceeds that.
pub fn describe_estimate(percent: GainInterval) -> String {
    format!("{:.1}% estimated {}", percent.mean.abs(), name_gain(percent.mean))
}

/// Describes a measured gain in percent as a saving or a loss.
pub fn describe_gain(percent: GainInterval) -> String {
    let noun = name_gain(percent.mean);
    let qualifier = if (percent.lower..=percent.upper).contains(&0.0) { ", not yet significant" } else { "" };
    format!("{:.1}% measured {noun}{qualifier}", percent.mean.abs())
}

/// Returns the API's name of an enum's unit variant, with spaces.
pub fn format_variant_words(variant: impl Serialize) -> String {
    serde_json::to_value(variant).unwrap_or_default().as_str().unwrap_or(ABSENT).replace('_', " ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scores_keep_five_significant_digits_at_any_scale() {
        let texts = [-117.654_3, 0.001_234_56, 1_234_567.8, 0.0].map(format_score);
        assert_eq!(texts, ["-117.65", "0.0012346", "1234568", "0.0000"]);
    }

    #[test]
    fn numbers_keep_three_significant_digits() {
        let texts = [-1_002_034.6, 99.96, 0.012_345, -0.0, f64::from(0.8_f32)].map(format_number);
        assert_eq!(texts, ["-1,002,035", "100", "0.0123", "0", "0.8"]);
    }

    #[test]
    fn bounds_name_a_loss_without_a_sign() {
        let text = describe_bounds(GainInterval { mean: -3.0, lower: -14.4, upper: 7.5 });
        assert!(text.ends_with("between a loss of 14.4% and a saving of 7.5%."), "{text}");
        assert_eq!([0.0, 0.004, 0.333, 3.91].map(format_rate), ["0%", "<0.01%", "0.33%", "3.9%"]);
    }

    #[test]
    fn gain_names_its_sign_and_significance() {
        let texts = [-3.0, 1.0].map(|mean| describe_gain(GainInterval { mean, lower: mean - 2.0, upper: mean + 2.0 }));
        assert_eq!(texts, ["3.0% measured loss", "1.0% measured saving, not yet significant"]);
    }
}
