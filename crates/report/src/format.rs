//! Text forms of the values in the pages.

use pessimist_protocol::wire::NodeHealth;
use serde::Serialize;

/// Stands for an absent value in a table.
pub const ABSENT: &str = "–";

/// Formats `score` with five significant digits, since a task's scores can have any scale.
pub fn format_score(score: f64) -> String {
    let leading_exponent = if score == 0.0 { 0.0 } else { score.abs().log10().floor() };
    format!("{score:.*}", (4.0 - leading_exponent).clamp(0.0, 12.0) as usize)
}

pub fn format_time(time_ms: u64) -> String {
    let timestamp = jiff::Timestamp::from_millisecond(time_ms as i64);
    format_optional(timestamp.ok(), |timestamp| timestamp.strftime("%Y-%m-%d %H:%M:%S UTC").to_string())
}

pub fn format_interval(start_ms: u64, end_ms: u64) -> String {
    match end_ms.saturating_sub(start_ms) as f64 / 1000.0 {
        seconds if seconds < 120.0 => format!("{seconds:.1} s"),
        seconds if seconds < 7200.0 => format!("{:.0} min", seconds / 60.0),
        seconds => format!("{:.0} h", seconds / 3600.0),
    }
}

pub fn format_gigabytes(byte_count: u64) -> String {
    format!("{:.1} GB", byte_count as f64 / 1e9)
}

pub fn describe_node_state(health: &NodeHealth) -> String {
    match (health.is_ready, health.leader.as_ref() == Some(&health.name)) {
        (true, true) => "leader".into(),
        (true, false) => "ready".into(),
        (false, _) => format!("not ready: {}", health.detail.as_deref().unwrap_or(ABSENT)),
    }
}

/// Returns the API's name of an enum's unit variant, with spaces.
pub fn format_variant(variant: impl Serialize) -> String {
    serde_json::to_value(variant).unwrap_or_default().as_str().unwrap_or(ABSENT).replace('_', " ")
}

pub fn format_optional<T>(value: Option<T>, format_value: impl FnOnce(T) -> String) -> String {
    value.map_or_else(|| ABSENT.to_owned(), format_value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scores_keep_five_significant_digits_at_any_scale() {
        let texts = [-117.654_3, 0.001_234_56, 1_234_567.8, 0.0].map(format_score);
        assert_eq!(texts, ["-117.65", "0.0012346", "1234568", "0.0000"]);
    }
}
