//! `pessimist check-log`.

use std::fmt::Write;
use std::path::PathBuf;

use pessimist_task::{ImportReport, Task, import_log};

use super::load_site_config;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The task file
    #[arg(value_name = "TASK.toml")]
    task: PathBuf,
    /// Parquet or CSV files, or directories of them [default: the config's logs]
    #[arg(value_name = "LOG", required_unless_present = "config")]
    logs: Vec<PathBuf>,
    /// The site's config, whose [format] table describes the files
    #[arg(long, value_name = "SITE.toml")]
    config: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
}

/// A log without transitions gets both its report and an error.
pub fn check_log(arguments: &Arguments) -> anyhow::Result<()> {
    let task = Task::load_file(&arguments.task)?;
    let site = load_site_config(arguments.config.as_deref())?;
    let logs = if arguments.logs.is_empty() { &site.logs } else { &arguments.logs };
    let result = import_log(&task, logs, &site.format).map(|(_, report)| report);
    if let Some(report) = result.as_ref().map_or_else(|error| error.report.as_deref(), Some) {
        arguments.output.print_result(report, || format_report(report).expect("writing to a string succeeds"))?;
    }
    Ok(result.map(drop)?)
}

fn format_report(report: &ImportReport) -> Result<String, std::fmt::Error> {
    let mut output = String::new();
    let ImportReport { transition_count, terminal_count, row_count, series_count, .. } = report;
    write!(output, "{transition_count} transitions ({terminal_count} terminal) from {row_count} rows")?;
    if let (Some(first), Some(last)) = (report.first_timestamp, report.last_timestamp) {
        write!(output, " in {series_count} series, {first} to {last}")?;
    }
    writeln!(output)?;

    let (skipped, dropped) = (&report.skipped_rows, &report.dropped_transitions);
    let counts = [
        (skipped.not_data, "rows skipped: not data"),
        (skipped.other_tag, "rows skipped: tag not in the task"),
        (skipped.duplicate, "rows skipped: duplicate"),
        (skipped.daylight_saving, "rows skipped: local time nonexistent or ambiguous"),
        (skipped.between_steps, "rows skipped: between steps"),
        (dropped.gap, "transitions dropped: gap"),
        (dropped.history, "transitions dropped: too few earlier steps for a lag or mean"),
        (dropped.missing_value, "transitions dropped: missing value"),
        (dropped.invalid_value, "transitions dropped: status text, missing-value marker or bad quality"),
        (dropped.out_of_range, "transitions dropped: value out of range"),
    ];
    for (count, cause) in counts.into_iter().filter(|&(count, _)| count > 0) {
        writeln!(output, "{count:>10} {cause}")?;
    }

    let width = report.columns.iter().map(|column| column.name.chars().count()).max().unwrap_or(0);
    writeln!(output, "\n{:width$}          min         mean          max   missing   invalid  out of range", "column")?;
    for column in &report.columns {
        write!(output, "{:width$}", column.name)?;
        for value in [column.min, column.mean, column.max] {
            write!(output, " {:>12}", value.map_or("-".into(), |value| format!("{value:.4}")))?;
        }
        writeln!(output, " {:>9} {:>9} {:>13}", column.missing_count, column.invalid_count, column.out_of_range_count)?;
    }
    report.warnings.iter().try_for_each(|warning| write!(output, "\nwarning: {}", warning.message))?;
    Ok(output)
}
