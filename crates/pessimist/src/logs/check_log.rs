//! `pessimist check-log`.

use std::fmt::Write;
use std::path::PathBuf;

use pessimist_import::{ImportReport, Warning, WarningKind, import_log, insert_signals};
use pessimist_site_policy::{Variation, measure_variation};
use pessimist_site_store::SiteConfig;
use pessimist_source::{FetchSummary, fetch_history};
use pessimist_task::{Log, SignalKind, Signals, Task};
use serde::Serialize;

use super::{load_site_config, select_log_paths, update_config, write_estimated_constants};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The task file
    #[arg(value_name = "TASK.toml")]
    task: PathBuf,
    /// Log files, or directories of them [default: the config's logs and source]
    #[arg(value_name = "LOG", required_unless_present = "config")]
    logs: Vec<PathBuf>,
    /// The site's config, whose [format] table describes the files
    #[arg(long, value_name = "SITE.toml")]
    config: Option<PathBuf>,
    /// First estimate the constants that the task derives from the log, and write them into the config
    #[arg(long, requires = "config")]
    write_constants: bool,
    /// Confirm the signals' contracts by writing them into the config
    #[arg(long, requires = "config")]
    write_signals: bool,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct LogCheck<'a> {
    /// Absent unless a fetch from `[source]` succeeded.
    #[serde(skip_serializing_if = "Option::is_none")]
    fetch: Option<FetchSummary>,
    #[serde(flatten)]
    report: &'a ImportReport,
    /// The contracts in force: the site's, else the task's, else those that the log proposes.
    signals: Signals,
    /// One entry for each setpoint that the plant has.
    variation: Vec<Variation>,
    /// Why `variation` is empty although the import succeeded.
    variation_error: Option<String>,
}

/// Fetches from the config's source, and checks the stored rows also if that fails.
pub fn check_log(arguments: &Arguments) -> anyhow::Result<()> {
    let task = Task::load_file(&arguments.task)?;
    let site = load_site_config(arguments.config.as_deref())?;
    let Some(source) = site.source.as_ref().filter(|_| arguments.logs.is_empty()) else {
        return check_files(arguments, &task, &arguments.logs, None);
    };
    // A config without a data directory keeps no rows.
    let temporary_directory = site.data_directory.as_os_str().is_empty().then(tempfile::tempdir).transpose()?;
    let data_directory = temporary_directory.as_ref().map_or(site.data_directory.clone(), |path| path.path().into());
    let result = fetch_history(source, &data_directory);
    let site = SiteConfig { data_directory, ..site };
    match result {
        Ok(summary) => {
            summary.list_warnings(&site.logs).iter().for_each(|warning| eprintln!("warning: {warning}"));
            if !site.has_fetched_rows() {
                eprintln!("warning: [source] returns no rows");
            }
            check_files(arguments, &task, &site.list_log_paths(), Some(summary))
        }
        Err(error) if site.has_fetched_rows() => {
            let result = check_files(arguments, &task, &site.list_log_paths(), None);
            result.unwrap_or_else(|error| eprintln!("error: {error:#}"));
            Err(error)
        }
        Err(error) => Err(error),
    }
}

/// A log that was read but cannot be used gets both its report and an error.
fn check_files(
    arguments: &Arguments,
    task: &Task,
    logs: &[PathBuf],
    fetch: Option<FetchSummary>,
) -> anyhow::Result<()> {
    if let Some(path) = arguments.config.as_ref().filter(|_| arguments.write_constants) {
        write_estimated_constants(task, path, logs)?;
    }
    let site = load_site_config(arguments.config.as_deref())?;
    // The config's entries for this task must not make it invalid for the installed one.
    if site.get_released_directory().is_dir() && !site.data_directory.as_os_str().is_empty() {
        pessimist_site_store::record_task(
            &site.data_directory,
            &pessimist_task::read_text_file(&arguments.task)?,
            None,
        );
    }
    // An enrolled site's agent would refuse a column that the site does not share.
    let plant =
        if site.is_enrolled() { pessimist_agent::create_training_config(&site, task)? } else { site.get_plant() };
    let is_agents_log = arguments.logs.is_empty() && !site.data_directory.as_os_str().is_empty();
    let emptied_error = is_agents_log.then(|| pessimist_agent::check_log_paths(&site).1).flatten();
    let mut result = emptied_error.map_or_else(|| import_log(task, &select_log_paths(logs, &site), &plant), Err);
    if let Ok((log, report)) = &mut result {
        plant.report_ignored_entries(task, report);
        report.warnings.extend(list_limit_warnings(task, log));
        if site.is_enrolled()
            && let Err(error) = pessimist_site_store::record_checked_columns(&site, task)
        {
            eprintln!("warning: cannot record the task's cost columns: {error:#}");
        }
    }
    let (report, variation) = match &result {
        Ok((log, report)) => (Some(report), measure_variation(task, log)),
        Err(error) => (error.report.as_deref(), Ok(Vec::new())),
    };
    if let Some(report) = report {
        let variation_error = variation.as_ref().err().map(ToString::to_string);
        let mut signals = plant.signals.with_fallback(&task.signals).with_fallback(&report.proposed_signals);
        for contract in signals.columns.values_mut().filter(|contract| contract.kind == Some(SignalKind::Sample)) {
            contract.max_constant_seconds.get_or_insert(0.0);
        }
        if let Some(path) = arguments.config.as_ref().filter(|_| arguments.write_signals && result.is_ok()) {
            // A feed need not have the log's phase.
            let mut signals = Signals { grid_offset_seconds: plant.signals.grid_offset_seconds, ..signals.clone() };
            signals.columns.retain(|name, contract| {
                contract != task.signals.get_contract(name) || plant.signals.columns.contains_key(name)
            });
            update_config(path, |text| Ok(insert_signals(text, &signals)?))?;
        }
        let check = LogCheck { fetch, report, signals, variation: variation.unwrap_or_default(), variation_error };
        arguments.output.print_result(&check, || format_check(&check).expect("writing to a string succeeds"))?;
    }
    Ok(result.map(drop)?)
}

/// Names each setpoint whose limits exclude most of its logged values, as a wrong unit or another plant's limits do.
fn list_limit_warnings(task: &Task, log: &Log) -> Vec<Warning> {
    let create_warning = |index: usize| {
        let is_outside = |&row: &usize| {
            let (min, max) = log.get_action_range(row, index);
            !(min..=max).contains(&log.get_action(row)[index])
        };
        let rows = log.segments.iter().flat_map(|segment| segment.get_transition_rows());
        let (percent, name) =
            (100 * rows.filter(is_outside).count() / log.count_transitions().max(1), &task.actions[index].name);
        let message =
            format!("{percent}% of the logged values of {name} are outside [limits], where advice may be declined");
        (percent > 50).then(|| Warning { kind: WarningKind::OutsideLimits, column: Some(name.clone()), message })
    };
    (0..log.action_count).filter(|&index| !log.is_action_absent[index]).filter_map(create_warning).collect()
}

fn format_check(
    LogCheck { fetch, report, signals, variation, variation_error }: &LogCheck,
) -> Result<String, std::fmt::Error> {
    let mut output = String::new();
    if let Some(FetchSummary { new_row_count, request_count, .. }) = fetch {
        writeln!(output, "Fetched {new_row_count} new rows in {request_count} requests.")?;
    }
    let ImportReport { transition_count, terminal_count, row_count, series_count, .. } = report;
    write!(output, "{transition_count} transitions ({terminal_count} terminal) from {row_count} rows")?;
    if let (Some(first), Some(last)) = (report.first_timestamp, report.last_timestamp) {
        write!(output, " in {series_count} series, {first} to {last}")?;
    }
    writeln!(output)?;

    let (skipped, dropped) = (&report.skipped_rows, &report.dropped_transitions);
    let counts = [
        (report.skipped_files.len(), "files or parts skipped"),
        (skipped.not_data - report.damaged_row_count, "rows skipped: not data"),
        (report.damaged_row_count, "rows skipped: damaged"),
        (skipped.other_tag, "rows skipped: tag not in the task"),
        (skipped.duplicate, "rows skipped: duplicate"),
        (skipped.daylight_saving, "rows skipped: local time nonexistent or ambiguous"),
        (skipped.between_steps, "rows skipped: between steps"),
        (skipped.before_equipment_change, "rows skipped: before equipment_changed"),
        (dropped.gap, "transitions dropped: gap"),
        (dropped.history, "transitions dropped: too few earlier steps for a lag or mean"),
        (dropped.not_running, "transitions dropped: plant not running"),
        (dropped.missing_value, "transitions dropped: missing value"),
        (dropped.invalid_value, "transitions dropped: status text, missing-value marker, bad quality or suspect value"),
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
    if !report.absent_columns.is_empty() {
        writeln!(output, "\nOptional and absent at this plant: {}", report.absent_columns.join(", "))?;
    }
    if !report.estimated_constants.is_empty() {
        let constants = report.estimated_constants.iter().map(|(name, value)| format!("{name} = {value}"));
        writeln!(output, "\nEstimated from the log: {}", constants.collect::<Vec<_>>().join(", "))?;
    }
    if !signals.is_empty() {
        write!(output, "\nContracts, which --write-signals confirms:\n{}", signals.format_table())?;
    }
    if let Some(cause) = variation_error {
        writeln!(output, "\nThe variation of the setpoints cannot be measured: {cause}")?;
    } else if !variation.is_empty() {
        writeln!(output, "\nVariation of the setpoints that the observations do not explain:")?;
    }
    for setpoint in variation {
        writeln!(output, "{}{setpoint}", if setpoint.is_usable { "" } else { "warning: " })?;
    }
    report.warnings.iter().try_for_each(|warning| write!(output, "\nwarning: {}", warning.message))?;
    Ok(output)
}
