//! Results on standard output, as text or JSON.

use std::fmt::Display;
use std::io::{ErrorKind, Write};

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::Serialize;

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

impl Output {
    pub fn print_result(self, value: &impl Serialize, format_text: impl FnOnce() -> String) -> anyhow::Result<()> {
        print_text(&if self.json { serde_json::to_string_pretty(value)? } else { format_text() })
    }
}

pub fn print_text(text: &str) -> anyhow::Result<()> {
    ignore_broken_pipe(writeln!(std::io::stdout(), "{}", text.trim_end()))
}

/// A reader of standard output, such as `head`, may exit before the end.
pub fn ignore_broken_pipe(result: std::io::Result<()>) -> anyhow::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

/// Aligns the columns. Cells may hold text from sites, so control characters are replaced.
pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = std::iter::once(header.map(str::to_uppercase)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0).min(80));
    let format_row = |row: &[String; N]| {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        line.trim_end().replace(char::is_control, " ") + "\n"
    };
    rows.iter().map(format_row).collect()
}

/// In this machine's time zone.
pub fn format_time(unix_ms: u64) -> String {
    let time = Timestamp::from_millisecond(unix_ms as i64).unwrap_or(Timestamp::MAX);
    time.to_zoned_datetime(TimeZone::system()).strftime("%Y-%m-%d %H:%M:%S %Z").to_string()
}

pub fn format_option(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// The name that a unit variant has in JSON.
pub fn format_variant(variant: impl Serialize) -> String {
    format_option(serde_json::json!(variant).as_str())
}

/// A reason followed by its detail.
pub fn format_reason(reason: impl Serialize, detail: Option<&String>) -> String {
    format_variant(reason) + &detail.map_or_else(String::new, |detail| format!(": {detail}"))
}
