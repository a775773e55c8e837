//! A plant's own page. It is read from the plant's files, with no cluster and no running agent, and quotes its log.

mod curves;
mod data;
mod limits;
mod policy;
mod savings;
mod sharing;

use std::time::Duration;

use anyhow::{Context, Result};
use maud::{Markup, html};
use pessimist_import::{ImportReport, import_log};
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_site_store::{PolicyStore, SiteConfig, TrialLog};
use pessimist_supervisor::{RecentPeriod, ViolationRates, read_live_problem, read_pause_reason};
use pessimist_task::{Log, Task};

use crate::format::{format_quantity, get_reward_unit};
use crate::page::{Severity, render_answer, render_date, render_page, render_section, render_sentence};

/// The name of the page that `local` writes beside each site's policy.
pub const PLANT_PAGE_FILE: &str = "plant.html";

struct Plant<'a> {
    config: &'a SiteConfig,
    task: &'a Task,
    log: &'a Log,
    /// The transitions of the log's [`RecentPeriod`].
    recent_rows: Vec<usize>,
    /// Absent if the trial's files are unreadable.
    trial: Option<TrialLog<'a>>,
    violation_rates: Vec<ViolationRates>,
}

impl<'a> Plant<'a> {
    fn new(config: &'a SiteConfig, task: &'a Task, log: &'a Log, trial: Option<TrialLog<'a>>) -> Self {
        let rows = log.segments.iter().flat_map(|segment| segment.get_transition_rows());
        let recent_period = RecentPeriod::from_log(log);
        Self {
            config,
            task,
            log,
            recent_rows: rows.filter(|&row| recent_period.contains_time(log.timestamps[row])).collect(),
            violation_rates: match &trial {
                Some(trial) => trial.measure_violations(),
                None => ViolationRates::measure_constraints(log, None),
            },
            trial,
        }
    }

    fn has_trial_run(&self) -> bool {
        self.trial.as_ref().is_some_and(TrialLog::has_trial)
    }
}

/// Returns a self-contained file.
pub fn render_plant_page(config: &SiteConfig) -> Result<String> {
    render_plant_document(config, None)
}

/// A log that cannot be imported is reported on the page, beside all that does not depend on it.
pub(crate) fn render_plant_document(config: &SiteConfig, refresh_interval: Option<Duration>) -> Result<String> {
    let credentials = Credentials::load_with_overlay(&config.credentials_directory, &config.data_directory)
        .context("the site is not enrolled")?;
    let status = PolicyStore::new(config).read_status()?;
    let task_paths = [&config.get_released_directory(), &config.data_directory].map(|path| path.join("task.toml"));
    let task = task_paths.iter().find(|path| path.exists()).map(Task::load_file).transpose()?;
    let import = task.as_ref().map(|task| import_log(task, &config.list_log_paths(), &config.get_plant()));
    let (log, report, log_error) = match &import {
        Some(Ok((log, report))) => (Some(log), Some(report), None),
        Some(Err(error)) => (None, error.report.as_deref(), Some(format!("the log cannot be used: {error}"))),
        None => (None, None, Some("the agent has not taken part in a run yet".into())),
    };
    let mut problems = Vec::from_iter(log_error.or(status.latest.as_ref().and_then(|record| record.problem.clone())));
    let site_id = credentials.get_identity().name;
    let plant = task.as_ref().zip(log).map(|(task, log)| {
        Plant::new(
            config,
            task,
            log,
            record_failure(TrialLog::load_files(config, config.get_plant(), &site_id, task, log), &mut problems),
        )
    });
    let measurement = plant.as_ref().and_then(savings::Measurement::from_plant);
    let has_policy = status.has_policy && !status.is_removal_pending;
    let policy = has_policy.then(|| record_failure(policy::load_policy(config), &mut problems)).flatten();
    let curves = (plant.as_ref().zip(policy.as_ref()))
        .and_then(|(plant, policy)| record_failure(curves::render_curves(plant, policy), &mut problems));
    let sharing = record_failure(sharing::render_sharing(config, &credentials), &mut problems);
    let policy_path = config.get_policy_path();
    let read_supervisor = || Ok((read_live_problem(&policy_path)?, read_pause_reason(&policy_path)?));
    let (live_problem, pause_reason) = record_failure(read_supervisor(), &mut problems).unwrap_or_default();
    problems.extend(live_problem.clone());
    problems.extend(policy::list_policy_problems(&status, policy.as_ref(), config));
    problems.extend(plant.iter().flat_map(limits::list_violations));
    problems.extend(measurement.as_ref().and_then(savings::Measurement::describe_loss));
    problems.extend(plant.as_ref().and_then(savings::describe_missing_state));

    let unit = get_reward_unit(task.as_ref());
    let content = html! {
        .columns {
            (policy::render_policy_answer(&status, policy.as_ref(), config, live_problem.or(pause_reason)))
            (render_attention_answer(&problems, report))
            (savings::render_measured_answer(measurement.as_ref(), plant.as_ref(), config))
            (savings::render_estimated_answer(policy.as_ref().map(|policy| &policy.verdict), task.as_ref()))
        }
        @if let Some(measurement) = &measurement {
            (render_section("history", "Savings over time", savings::render_history(measurement, unit)))
        }
        @if let Some(curves) = curves { (render_section("curves", "Setpoints today and under the policy", curves)) }
        @if let Some(plant) = &plant {
            (render_section("limits", "Constraints and limits", limits::render_limits(plant)))
        }
        @if let Some((report, task)) = report.zip(task.as_ref()) {
            (render_section("data", "Data quality", data::render_data_quality(report, task)))
        }
        @if let Some(sharing) = sharing { (render_section("sharing", "What the plant sent to the alliance", sharing)) }
    };
    Ok(render_page(&format!("Plant {site_id}"), render_date(get_now_ms()), refresh_interval, content))
}

fn find_unit<'a>(task: &'a Task, column: &str) -> Option<&'a str> {
    let mut variables = task.inputs.iter().chain(&task.observations).chain(&task.actions);
    variables.find(|variable| variable.name == column)?.unit.as_deref()
}

/// Adds an error to `problems`, so that one damaged file does not hide the rest of the page.
fn record_failure<T>(result: Result<T>, problems: &mut Vec<String>) -> Option<T> {
    result.inspect_err(|error| problems.push(format!("{error:#}"))).ok()
}

fn render_attention_answer(problems: &[String], report: Option<&ImportReport>) -> Markup {
    let warning_count = report.map_or(0, |report| report.warnings.len());
    let (severity, answer) = match (problems.len(), warning_count) {
        (0, 0) => (Severity::Success, "Nothing".into()),
        (0, count) => (Severity::Warning, format_quantity(count, "warning")),
        (count, _) => (Severity::Error, format_quantity(count, "problem")),
    };
    let details = html! {
        @for problem in problems { p { (render_sentence(problem)) } }
        @if problems.is_empty() {
            p { "The log is usable. " a href="#limits" { "See how often each constraint was violated" } }
        }
        @if warning_count > 0 { p { a href="#data" { "See the warnings about the data" } } }
    };
    render_answer("attention", "What needs attention?", severity, answer, details)
}
