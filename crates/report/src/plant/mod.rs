//! A plant's own page. It is read from the plant's files, with no cluster and no running agent, and quotes its log.

mod curves;
mod data;
mod limits;
mod savings;
mod sharing;

use anyhow::{Context, Result};
use maud::{Markup, html};
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_site::{PolicyStatus, PolicyStore, SiteConfig};
use pessimist_task::{ImportReport, Log, Task, import_log};

use crate::chart::SECONDS_PER_DAY;
use crate::format::{format_quantity, get_reward_unit};
use crate::page::{Severity, render_answer, render_page, render_section, render_sentence, render_time};

/// The name of the page that `local` writes beside each site's policy.
pub const PLANT_PAGE_FILE: &str = "plant.html";
const RECENT_DAY_COUNT: u32 = 14;

struct Plant<'a> {
    config: &'a SiteConfig,
    task: &'a Task,
    log: &'a Log,
    /// The transitions of the log's last `RECENT_DAY_COUNT` days.
    recent_rows: Vec<usize>,
}

impl<'a> Plant<'a> {
    fn new(config: &'a SiteConfig, task: &'a Task, log: &'a Log) -> Self {
        let rows = log.segments.iter().flat_map(|segment| {
            let start_seconds = segment.start_microseconds as f64 / 1e6;
            segment
                .get_transition_rows()
                .map(move |row| (row, start_seconds + (row - segment.start_row) as f64 * task.step_seconds))
        });
        let end_seconds = rows.clone().map(|(_, seconds)| seconds).fold(f64::MIN, f64::max);
        let start_seconds = end_seconds - f64::from(RECENT_DAY_COUNT) * SECONDS_PER_DAY;
        Self {
            config,
            task,
            log,
            recent_rows: rows.filter(|&(_, seconds)| seconds > start_seconds).map(|(row, _)| row).collect(),
        }
    }
}

/// A log that cannot be imported is reported on the page, beside all that does not depend on it.
pub fn render_plant_page(config: &SiteConfig) -> Result<String> {
    let credentials = Credentials::load_directory(&config.credentials_directory).context("the site is not enrolled")?;
    let status = PolicyStore::new(config).read_status()?;
    let task_paths = [&config.get_released_directory(), &config.data_directory].map(|path| path.join("task.toml"));
    let task = task_paths.iter().find(|path| path.exists()).map(Task::load_file).transpose()?;
    let import = task.as_ref().map(|task| import_log(task, &config.list_log_paths(), &config.get_plant()));
    let (log, report, log_error) = match &import {
        Some(Ok((log, report))) => (Some(log), Some(report), None),
        Some(Err(error)) => (None, error.report.as_deref(), Some(format!("the log cannot be used: {error}"))),
        None => (None, None, Some("the agent has not taken part in a run yet".into())),
    };
    let plant = task.as_ref().zip(log).map(|(task, log)| Plant::new(config, task, log));

    let mut problems = Vec::from_iter(log_error.or(status.latest.as_ref().and_then(|record| record.problem.clone())));
    let history = plant
        .as_ref()
        .and_then(|plant| record_failure(savings::measure_history(plant), &mut problems))
        .unwrap_or_default();
    let curves = plant
        .as_ref()
        .filter(|_| status.has_policy)
        .and_then(|plant| record_failure(curves::render_curves(plant), &mut problems));
    let sharing = record_failure(sharing::render_sharing(config, &credentials), &mut problems);
    problems.extend(plant.iter().flat_map(limits::list_violations).chain(savings::describe_loss(&history)));

    let unit = get_reward_unit(task.as_ref());
    let content = html! {
        .columns {
            (render_policy_answer(&status, config))
            (render_attention_answer(&problems, report))
            (savings::render_measured_answer(&history, config, plant.is_some(), unit))
            (savings::render_estimated_answer(&status, task.as_ref()))
        }
        @if !history.is_empty() {
            (render_section("history", "Savings over time", savings::render_history(&history, unit)))
        }
        @if let Some(curves) = curves { (render_section("curves", "Setpoints today and under the policy", curves)) }
        @if let Some(plant) = &plant {
            (render_section("limits", "Constraints and limits", limits::render_limits(plant)))
        }
        @if let Some(report) = report { (render_section("data", "Data quality", data::render_data_quality(report))) }
        @if let Some(sharing) = sharing { (render_section("sharing", "What the plant sent to the alliance", sharing)) }
    };
    let time = html! { span.note { "As of " (render_time(get_now_ms())) } };
    Ok(render_page(&format!("Plant {}", credentials.get_identity().name), time, false, content))
}

/// Adds an error to `problems`, so that one damaged file does not hide the rest of the page.
fn record_failure<T>(result: Result<T>, problems: &mut Vec<String>) -> Option<T> {
    result.inspect_err(|error| problems.push(format!("{error:#}"))).ok()
}

fn render_policy_answer(status: &PolicyStatus, config: &SiteConfig) -> Markup {
    let installed = status.installed.as_ref().filter(|_| status.has_policy);
    let latest =
        status.latest.as_ref().filter(|latest| installed.is_none_or(|record| record.release != latest.release));
    let (severity, answer) = match installed {
        Some(record) if record.adopted => (Severity::Success, format!("Release {} is adopted", record.release.release)),
        Some(record) => (Severity::Warning, format!("Release {} is declined", record.release.release)),
        None => (Severity::Neutral, "Its own controller: no policy is installed".into()),
    };
    let details = html! {
        @if let Some(record) = installed {
            p { b { "Why: " } (render_sentence(&record.reason)) }
            p {
                @match (config.trial.is_some(), record.adopted) {
                    (true, true) => "A trial gives random blocks of hours to it or to the plant's own controller.",
                    (true, false) => "The plant's own controller acts, except while the trial gathers evidence.",
                    (false, true) => "In unfamiliar conditions, the plant's own controller still acts.",
                    (false, false) => "The plant's own controller acts. A trial can gather the missing evidence.",
                }
            }
            p.note {
                "Version " (record.release.version) ", released on " (render_time(record.release.released_at_ms)) "."
            }
        }
        @if let Some(record) = latest {
            p { "Release " (record.release.release) " is not installed. " (render_sentence(&record.reason)) }
        }
        @if status.is_held {
            p.warning { (render_sentence("this plant holds releases; `pessimist policy approve` installs the latest")) }
        }
    };
    render_answer("policy", "What does the plant run?", severity, answer, details)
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
            p { "The log is usable, and no constraint is violated clearly more often than before." }
        }
        @if warning_count > 0 { p { a href="#data" { "See the warnings about the data" } } }
    };
    render_answer("attention", "What needs attention?", severity, answer, details)
}
