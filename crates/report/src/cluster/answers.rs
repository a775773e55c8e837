//! The four answers with which the dashboard and the report open.

use std::collections::BTreeMap;

use maud::{Markup, html};
use pessimist_advice::{Interval, PercentEstimate};
use pessimist_protocol::wire::{GainInterval, SavingsReport};

use super::links::Links;
use super::night::Night;
use super::runs::render_run_answer;
use super::sites::{PolicyState, render_problems};
use crate::chart::SECONDS_PER_DAY;
use crate::format::{
    describe_gain, format_number, format_percent_interval, format_quantity, format_variant, get_reward_unit,
};
use crate::nodes::NodeReport;
use crate::page::{Severity, render_answer, render_sentence, render_time};

/// `nodes` is empty in a report.
pub fn render_answers(night: &Night, nodes: &[NodeReport], links: &Links) -> Markup {
    let schedule = html! { @if let Links::Dashboard(_) = links { p #schedule { (render_schedule(night)) } } };
    html! {
        .columns {
            (render_run_answer(night, links, schedule))
            (render_release_answer(night, links))
            (render_savings_answer(night))
            (render_attention_answer(night, nodes, links))
        }
        (render_problems(night, &night.sites, links))
    }
}

fn render_schedule(night: &Night) -> Markup {
    html! {
        @match night.status.schedule.as_ref().map(|schedule| schedule.find_next_start(night.fetched_at_ms)) {
            Some(Ok(start)) => { "The next run starts on " (render_time(start.start_at_ms)) "." }
            Some(Err(error)) => span.error { "The schedule starts no run: " (error) }
            None => "No run is scheduled.",
        }
    }
}

pub fn render_release_answer(night: &Night, links: &Links) -> Markup {
    let state = &night.status.state;
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for report in night.iterate_plants() {
        groups.entry(PolicyState::from_report(report, state.last_release)).or_default().push(&report.site.id);
    }
    let plant_count = format_quantity(night.iterate_plants().count(), "plant");
    let adopted_count = groups.remove(&PolicyState::Adopted).map_or(0, |sites| sites.len());
    let answer = match night.status.release {
        Some(_) => format!("{adopted_count} of {plant_count} adopted the release"),
        None if state.last_release == 0 => "Their own controllers: nothing is released".into(),
        None => "The policy is withdrawn".into(),
    };
    let severity = if groups.keys().any(PolicyState::is_outdated) { Severity::Warning } else { Severity::Neutral };
    let details = html! {
        @if let Some(release) = night.status.release {
            p {
                "Since " (render_time(release.released_at_ms)) ", " (links.link_record("release", release.release))
                " is "
                @if release.restored_release.is_some() { "a rollback to " }
                (links.link_record("version", release.version)) "."
            }
        }
        @for (policy, sites) in groups.into_iter().filter(|_| state.last_release > 0) {
            .line { (policy.render_label(links)) " (" (sites.len()) "): " (links.link_sites(sites)) }
        }
        @if state.release_held {
            p.warning {
                "Releases are held" @if let Some(reason) = state.hold_reason { " (" (format_variant(reason)) ")" }
                " until " code { "pessimist releases resume" } "."
            }
        }
    };
    render_answer("release", "What do the plants run now?", severity, answer, details)
}

fn pool_measurements(reports: &[&SavingsReport]) -> Option<GainInterval> {
    let convert_report = |report: &&SavingsReport| {
        let GainInterval { mean, lower, upper } = report.percent;
        PercentEstimate {
            percent: Interval { mean, lower, upper },
            standard_error_percent: report.standard_error_percent,
            baseline_block_count: report.baseline_block_count as usize,
        }
    };
    let estimates: Vec<_> = reports.iter().map(convert_report).collect();
    let Interval { mean, lower, upper } = PercentEstimate::pool_plants(&estimates)?.percent;
    Some(GainInterval { mean, lower, upper })
}

/// The plants' estimates share the fleet's prior, so their errors are not assumed to cancel.
fn average_estimates(estimates: &[GainInterval]) -> Option<GainInterval> {
    let compute_mean =
        |get_value: fn(&GainInterval) -> f64| estimates.iter().map(get_value).sum::<f64>() / estimates.len() as f64;
    GainInterval::from_finite(
        compute_mean(|gain| gain.mean),
        compute_mean(|gain| gain.lower),
        compute_mean(|gain| gain.upper),
    )
}

fn render_savings_answer(night: &Night) -> Markup {
    let last_release = night.status.state.last_release;
    let trials: Vec<_> =
        night.iterate_plants().filter_map(|report| report.health.as_ref()?.measured_savings.as_ref()).collect();
    let adopters =
        night.iterate_plants().filter(|report| PolicyState::from_report(report, last_release) == PolicyState::Adopted);
    let adopters: Vec<_> = adopters.flat_map(|report| &report.health).collect();
    let estimates: Vec<_> = adopters.iter().filter_map(|health| health.estimated_gain_percent).collect();
    let (measured, estimated) = (pool_measurements(&trials), average_estimates(&estimates));

    let task = night.released_task.as_ref();
    let totals: Vec<f64> = trials.iter().filter_map(|trial| Some(trial.total?.mean)).collect();
    let daily_gains: Vec<f64> = (adopters.iter())
        .filter_map(|health| Some(health.estimated_gain?.mean * SECONDS_PER_DAY / task?.step_seconds))
        .collect();
    let render_sum = |amounts: &[f64], plant_count: usize, period: &str| {
        html! {
            @if !amounts.is_empty() {
                " That is " (format_number(amounts.iter().sum::<f64>())) " " (get_reward_unit(task)) " " (period)
                @if amounts.len() < plant_count {
                    " at the " (format_quantity(amounts.len(), "plant")) " with shared costs"
                } "."
            }
        }
    };
    let details = html! {
        p #measured {
            b { "Measured: " }
            @if let Some(percent) = measured {
                (format_percent_interval(percent)) ", the mean of randomised trials at "
                (format_quantity(trials.len(), "plant")) "."
                (render_sum(&totals, trials.len(), "so far"))
            } @else { "nothing yet. It needs a trial at a plant." }
        }
        p #estimated {
            b { "Estimated: " }
            @if let Some(percent) = estimated {
                (format_percent_interval(percent)) ", the mean of the models of "
                (format_quantity(estimates.len(), "adopting plant")) "."
                (render_sum(&daily_gains, estimates.len(), "per day"))
            } @else { "nothing, since no plant has adopted the release." }
        }
        @if measured.or(estimated).is_some() {
            p.note {
                "Percentages are of the task's cost under the plants' own controllers, with 90% intervals."
                @if totals.len() + daily_gains.len() == 0 {
                    " No plant shares its costs, so the amounts are only on the plants' own pages."
                }
            }
        }
    };
    let describe_scope = |count: usize| match night.iterate_plants().count() {
        plant_count if count < plant_count => format!(", at {count} of {plant_count} plants"),
        _ => String::new(),
    };
    let (severity, answer) = match (measured, estimated) {
        (Some(percent), _) => {
            (Severity::from_gain(percent), describe_gain(percent, "measured") + &describe_scope(trials.len()))
        }
        (None, Some(percent)) => {
            (Severity::Neutral, describe_gain(percent, "estimated") + &describe_scope(estimates.len()))
        }
        (None, None) => (Severity::Neutral, "No saving yet".into()),
    };
    render_answer("savings", "What does it save against today's operation?", severity, answer, details)
}

fn render_attention_answer(night: &Night, nodes: &[NodeReport], links: &Links) -> Markup {
    const MAX_DESCRIBED_COUNT: usize = 3;
    let sites = night.sites.iter().map(|report| (&report.site.id, night.list_problems(report)));
    let sites: Vec<_> = sites.filter(|(_, problems)| !problems.is_empty()).collect();
    let failing_nodes: Vec<_> = nodes.iter().filter(|node| !node.list_problems(nodes).is_empty()).collect();
    let restore = night.status.state.restore.as_ref();
    let counts = [(usize::from(restore.is_some()), "restore"), (failing_nodes.len(), "node"), (sites.len(), "plant")];
    let subjects: Vec<_> =
        counts.iter().filter(|(count, _)| *count > 0).map(|(count, noun)| format_quantity(*count, noun)).collect();
    let details = html! {
        @if let Some(restore) = restore {
            .line {
                "No run starts until the restore is finished. It waits for " (links.link_sites(&restore.awaited_sites))
            }
        }
        @for node in failing_nodes {
            p {
                a href="#nodes" {
                    "Node " (node.get_name().unwrap_or(&node.address))
                } ": " (render_sentence(&node.list_problems(nodes).join("; ")))
            }
        }
        @for (site, problems) in sites.iter().take(MAX_DESCRIBED_COUNT) {
            p { (links.link_site(site)) ": " (render_sentence(&problems[0].summary)) }
        }
        @if !sites.is_empty() { p { a href="#problems" { "All problems, and what to do" } } }
        @if subjects.is_empty() { p { "No active plant is silent, failing or flagged for its data." } }
    };
    let (severity, answer) = if subjects.is_empty() {
        (Severity::Success, "Nobody".into())
    } else {
        (Severity::Error, subjects.join(" and "))
    };
    render_answer("attention", "Who needs attention?", severity, answer, details)
}
