//! `pessimist status`: the administrator's morning report.

use std::fmt::Write;

use pessimist_ledger::add_task_to_hints;
use pessimist_ledger::{Change, SiteStatus};
use pessimist_protocol::Client;
use pessimist_protocol::wire::{ArchiveHealth, CandidateAssessment, ClusterStatus, PageQuery, SiteReport};
use pessimist_report::{NodeReport, find_site_problem, format_score, inspect_cluster};
use pessimist_types::SiteId;
use serde::Serialize;
use serde_json::json;

use super::archive::{describe_archive, find_archive};
use super::changes::format_change;
use super::keys::refresh_revocations;
use super::nodes::format_nodes;
use super::released_scores::fetch_released_scores;
use super::releases::describe_release;
use super::runs::{describe_schedule, format_runs};
use super::sites::Rollout;
use super::staging::{assess_candidate, format_assessment};
use super::tasks::format_tasks;
use super::webhook::describe_webhook;
use crate::output::{Output, format_table};

/// The age above which a site's log is reported as old. A weekly export does not exceed it.
const MAX_LOG_AGE_DAYS: u32 = 7;
const MAX_PRINTED_OLD_LOG_COUNT: usize = 20;
/// The most sites in each list of `status`. `sites list` has the problems of all sites.
const MAX_LISTED_SITE_COUNT: usize = 200;

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    status: ClusterStatus,
    released_score: Option<f64>,
    /// Absent if the release before has no score that is comparable with `released_score`.
    previous_released_score: Option<f64>,
    candidate_assessment: Option<CandidateAssessment>,
    /// The first `MAX_LISTED_SITE_COUNT` of the sites that get releases, beginning with the pilots.
    sites: Vec<Rollout>,
    archive: Option<ArchiveHealth>,
    node_health: Vec<NodeReport>,
    /// The first `MAX_LISTED_SITE_COUNT` of `site_problem_count`.
    site_problems: Vec<SiteProblem>,
    site_problem_count: usize,
    /// The `MAX_LISTED_SITE_COUNT` oldest of the `old_log_count` active sites whose newest row is older than
    /// `MAX_LOG_AGE_DAYS`.
    old_logs: Vec<OldLog>,
    old_log_count: usize,
    /// Why no run of the active task can start.
    task_problem: Option<String>,
    last_change: Option<Change>,
}

#[derive(Serialize)]
struct SiteProblem {
    site: SiteId,
    problem: String,
}

#[derive(Serialize)]
struct OldLog {
    site: SiteId,
    age_days: u32,
}

fn list_old_logs(sites: &[SiteReport]) -> Vec<OldLog> {
    let find_old_log = |report: &SiteReport| {
        let age_days = report.health.as_ref()?.log_age_days?;
        let is_old = age_days > MAX_LOG_AGE_DAYS && report.site.status == SiteStatus::Active;
        is_old.then(|| OldLog { site: report.site.id.clone(), age_days })
    };
    let mut logs: Vec<_> = sites.iter().filter_map(find_old_log).collect();
    logs.sort_by_key(|log| std::cmp::Reverse(log.age_days));
    logs
}

fn list_rollouts(status: &ClusterStatus, sites: &[SiteReport]) -> Vec<Rollout> {
    let mut reports: Vec<_> = sites.iter().filter(|report| report.site.status.receives_releases()).collect();
    reports.sort_by_key(|report| status.staging_policy.as_ref().is_none_or(|policy| !policy.is_pilot(&report.site)));
    reports.into_iter().take(MAX_LISTED_SITE_COUNT).map(Rollout::from_report).collect()
}

pub async fn print_status(client: &Client, output: Output) -> anyhow::Result<()> {
    let (result, node_health) = inspect_cluster(client, &[]).await?;
    if result.is_err() {
        output.print_result(&json!({"node_health": node_health}), || format_nodes(&node_health))?;
    }
    let status = result?;
    // Another administrator may have revoked a node. The status does not depend on this request.
    refresh_revocations(client).await.ok();
    let (released_score, previous_released_score) =
        if status.release.is_some() { fetch_released_scores(client).await? } else { (None, None) };
    let sites = client.list_sites().await?;
    let mut site_problems = sites.iter().filter_map(|report| {
        Some(SiteProblem { site: report.site.id.clone(), problem: find_site_problem(report, &status)? })
    });
    let listed_problems: Vec<_> = site_problems.by_ref().take(MAX_LISTED_SITE_COUNT).collect();
    let old_logs = list_old_logs(&sites);
    let report = Report {
        released_score,
        previous_released_score,
        candidate_assessment: assess_candidate(&status, &sites, MAX_LISTED_SITE_COUNT),
        sites: list_rollouts(&status, &sites),
        archive: find_archive(&node_health),
        node_health,
        site_problem_count: listed_problems.len() + site_problems.count(),
        site_problems: listed_problems,
        old_log_count: old_logs.len(),
        old_logs: old_logs.into_iter().take(MAX_LISTED_SITE_COUNT).collect(),
        task_problem: client.list_tasks().await?.describe_lost_files(),
        last_change: client.list_changes(PageQuery { from: None, limit: Some(1) }).await?.pop(),
        status,
    };
    output.print_result(&report, || {
        let text = format_report(&report).expect("writing to a string succeeds");
        if report.status.tasks.len() > 1 { add_task_to_hints(&text, &report.status.task_name) } else { text }
    })?;
    report.status.state.lost_decision.map_or(Ok(()), |lost| Err(anyhow::anyhow!(lost)))
}

fn format_report(report: &Report) -> Result<String, std::fmt::Error> {
    let status = &report.status;
    let mut text = status.run.clone().map_or("No run has started yet.\n".into(), |run| format_runs(&[run]));
    if status.tasks.len() > 1 {
        let (table, name) = (format_tasks(&status.tasks), &status.task_name);
        text = format!("{table}\nTask {name:?} follows; `pessimist status --task NAME` shows another.\n{text}");
    }
    if let Some(round) = status.round.as_ref().filter(|round| round.closed_at_ms.is_none()) {
        let (reported, site_count, quorum) = (round.reported_count, round.active_site_count, round.quorum_size);
        writeln!(
            text,
            "Round {}: {reported} of {site_count} sites have reported; the quorum is {quorum}.",
            round.round
        )?;
    }
    if let Some(restore) = &status.state.restore {
        let gap = status.restore_gap.as_ref().map(|gap| format!(": {gap}")).unwrap_or_default();
        writeln!(text, "A recovery is in progress{gap}. No run starts before its end.")?;
        let names: Vec<_> = restore.awaited_sites.iter().take(10).map(|site| site.as_str()).collect();
        if !names.is_empty() {
            let suffix = if names.len() < restore.awaited_sites.len() { " and others" } else { "" };
            writeln!(text, "Start {}{suffix}, or run `pessimist recover --force`.", names.join(", "))?;
        }
    }
    if let Some(problem) = &report.task_problem {
        writeln!(text, "Problem: {problem}.")?;
    }
    writeln!(text, "\n{}", describe_release(status))?;
    if let Some(score) = report.released_score {
        let comparison = report.previous_released_score.map_or_else(String::new, |previous| {
            format!(", {:+.4} against the release before (higher is better)", score - previous)
        });
        writeln!(text, "The released version scores {}{comparison}.", format_score(score))?;
    }
    text.extend(report.candidate_assessment.as_ref().map(format_assessment));
    if let Some(change) = &report.last_change {
        write!(text, "Last change, {}", format_change(change))?;
    }
    writeln!(text, "{}", describe_schedule(status.schedule.as_ref()))?;
    if let Some(webhook) = &status.webhook {
        writeln!(text, "{}", describe_webhook(webhook))?;
    }
    writeln!(text, "{}\n\n{}", describe_archive(report.archive.as_ref()), format_nodes(&report.node_health))?;
    if !report.sites.is_empty() {
        text += &format_table(Rollout::HEADER, report.sites.iter().map(Rollout::format_row));
        let is_truncated = report.sites.len() == MAX_LISTED_SITE_COUNT;
        writeln!(text, "{}", if is_truncated { "`pessimist sites list` shows all sites.\n" } else { "" })?;
    }
    let (active_site_count, problem_count) = (status.state.active_site_count, report.site_problem_count);
    writeln!(text, "Active sites: {active_site_count}. Sites that need attention: {problem_count}.")?;
    if problem_count > 0 {
        let rows = report.site_problems.iter().map(|entry| [entry.site.to_string(), entry.problem.clone()]);
        text += &format_table(["site", "problem"], rows);
    }
    if let omitted_count @ 1.. = problem_count - report.site_problems.len() {
        writeln!(text, "`pessimist sites list` and the dashboard show the other {omitted_count}.")?;
    }
    if !report.old_logs.is_empty() {
        writeln!(text, "Sites whose newest row is over {MAX_LOG_AGE_DAYS} days old: {}.", report.old_log_count)?;
        let logs = report.old_logs.iter().take(MAX_PRINTED_OLD_LOG_COUNT);
        text +=
            &format_table(["site", "age in days"], logs.map(|log| [log.site.to_string(), log.age_days.to_string()]));
    }
    Ok(text)
}
