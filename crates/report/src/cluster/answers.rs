//! The four answers with which the dashboard and the report open.

use std::collections::BTreeMap;

use maud::{Markup, html};
use pessimist_ledger::{ChangeKind, HoldReason};
use pessimist_protocol::wire::{CandidateAssessment, SiteReport};

use super::history::render_change;
use super::links::Links;
use super::nodes::needs_attention;
use super::policy_state::PolicyState;
use super::runs::render_production_answer;
use super::savings::render_savings_answer;
use super::sites::render_problem_section;
use super::snapshot::ClusterSnapshot;
use crate::format::{format_interval, format_quantity, format_variant_words};
use crate::nodes::NodeReport;
use crate::page::{Severity, render_answer, render_sentence, render_time};

/// The most sites that an answer describes.
const MAX_DESCRIBED_COUNT: usize = 3;

/// `nodes` is empty in a report.
pub fn render_answers(snapshot: &ClusterSnapshot, nodes: &[NodeReport], links: &Links) -> Markup {
    let schedule = html! { @if let Links::Dashboard(_) = links { p #schedule { (render_schedule(snapshot)) } } };
    html! {
        .columns {
            (render_production_answer(snapshot, links, schedule))
            (render_release_answer(snapshot, links))
            (render_savings_answer(snapshot))
            (render_attention_answer(snapshot, nodes, links))
        }
        (render_problem_section(snapshot, snapshot.list_sites_with_problems(), links))
    }
}

fn render_schedule(snapshot: &ClusterSnapshot) -> Markup {
    html! {
        @match snapshot.status.schedule.as_ref().map(|schedule| schedule.find_next_start(snapshot.fetched_at_ms)) {
            Some(Ok(start)) => { "The next run starts on " (render_time(start.start_at_ms)) "." }
            Some(Err(error)) => span.error { "The schedule starts no run: " (error) }
            None => "No run is scheduled.",
        }
    }
}

pub fn render_release_answer(snapshot: &ClusterSnapshot, links: &Links) -> Markup {
    let state = &snapshot.status.state;
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let unrecorded_release = snapshot.status.find_unrecorded_release();
    let last_release = snapshot.status.get_last_release();
    for report in snapshot.iterate_plants() {
        groups
            .entry(PolicyState::from_report(report, snapshot.status.get_site_release(&report.site)))
            .or_default()
            .push(&report.site.id);
    }
    let plant_count = format_quantity(snapshot.iterate_plants().count(), "plant");
    let adopted_count: usize =
        groups.iter().filter(|(policy, _)| policy.has_adopted_last_release()).map(|(_, sites)| sites.len()).sum();
    groups.remove(&PolicyState::ADOPTED);
    let answer = match snapshot.status.release {
        _ if unrecorded_release.is_some() => {
            format!("{adopted_count} of {plant_count} adopted release {last_release}, which is later than the backup")
        }
        Some(release) if snapshot.status.candidate.is_some() => {
            let is_adopter =
                |report: &&SiteReport| PolicyState::from_report(report, release.release).has_adopted_last_release();
            let count = snapshot.iterate_plants().filter(is_adopter).count();
            format!("{count} of {plant_count} adopted release {}, and the pilots have a candidate", release.release)
        }
        Some(_) => format!("{adopted_count} of {plant_count} adopted the release"),
        None if snapshot.status.candidate.is_some() => "Their own controllers, except at the pilots".into(),
        None if state.last_release == 0 => "Their own controllers: nothing is released".into(),
        None => "The policy is withdrawn".into(),
    };
    let has_outdated_plant = groups.keys().any(|policy| policy.find_outdated_release().is_some());
    let severity = if has_outdated_plant { Severity::Warning } else { Severity::Neutral };
    let details = html! {
        @if let Some(release) = snapshot.status.release.filter(|_| unrecorded_release.is_none()) {
            p {
                "Since " (render_time(release.released_at_ms)) ", " (links.link_record("release", release.release))
                " is "
                @if release.restored_release.is_some() { "a rollback to " }
                (links.link_record("version", release.version)) "."
            }
        }
        @if let Some((candidate, policy)) = snapshot.status.candidate.zip(snapshot.status.staging_policy.as_ref()) {
            p {
                "Since " (render_time(candidate.released_at_ms)) ", the pilots (tag " code { (policy.pilot_tag) } ") have "
                (links.link_record("release", candidate.release)) ", which is " (links.link_record("version", candidate.version)) "."
            }
            (render_candidate_progress(
                &CandidateAssessment::from_reports(policy, &candidate, &snapshot.sites, snapshot.fetched_at_ms),
                policy.promote_after_seconds,
                links,
            ))
        }
        (render_change(snapshot.changes.iter().find(|change| change.release == Some(last_release))))
        @for (policy, sites) in groups.into_iter().filter(|_| last_release > 0) {
            .line { (policy.render_label(links)) " (" (sites.len()) "): " (links.link_sites(sites)) }
        }
        @if state.release_held {
            p.warning {
                "Releases are held" @if let Some(reason) = state.hold_reason { " (" (format_variant_words(reason)) ")" }
                " until " code { (snapshot.qualify_hints("pessimist releases resume")) } "."
            }
            @if state.hold_reason == Some(HoldReason::Operator) {
                (render_change(snapshot.changes.iter().find(|change| change.kind == ChangeKind::HoldReleases)))
            }
        }
    };
    render_answer("release", "What do the plants run now?", severity, answer, details)
}

fn render_candidate_progress(assessment: &CandidateAssessment, promote_after_seconds: u64, links: &Links) -> Markup {
    let CandidateAssessment { pilot_count, passed_count, required_count, waiting_pilots, .. } = assessment;
    html! {
        p #promotion {
            "Its promotion needs " (format_interval(0, promote_after_seconds.saturating_mul(1000))) " in control at "
            (format_quantity(*required_count as usize, "pilot")) ", and a report of each pilot. So far, " (passed_count)
            " of " (pilot_count) " have passed."
        }
        @for (site, cause) in waiting_pilots.iter().take(MAX_DESCRIBED_COUNT) {
            p.note { (links.link_site(site)) ": " (render_sentence(cause)) }
        }
    }
}

fn render_attention_answer(snapshot: &ClusterSnapshot, nodes: &[NodeReport], links: &Links) -> Markup {
    let (declining_sites, sites): (Vec<_>, Vec<_>) =
        snapshot.list_sites_with_problems().into_iter().partition(|report| snapshot.has_only_verdict_problem(report));
    let failing_nodes: Vec<_> = nodes.iter().filter(|node| needs_attention(node, nodes)).collect();
    let restore = snapshot.status.state.restore.as_ref();
    let counts = [(usize::from(restore.is_some()), "restore"), (failing_nodes.len(), "node"), (sites.len(), "plant")];
    let subjects: Vec<_> =
        counts.iter().filter(|(count, _)| *count > 0).map(|(count, noun)| format_quantity(*count, noun)).collect();
    let details = html! {
        @if let Some(restore) = restore {
            .line {
                "No run starts until the restore is finished."
                @if !restore.awaited_sites.is_empty() {
                    " It waits for " (links.link_sites(&restore.awaited_sites))
                } @else if let Some(gap) = &snapshot.status.restore_gap {
                    " It waits because " (gap) ". If that lasts, run "
                    code { "pessimist recover --force" } "."
                }
            }
        }
        @for node in &failing_nodes {
            p {
                a href="#nodes" {
                    "Node " (node.get_name().unwrap_or(&node.address))
                } ": " (render_sentence(&node.list_problems(nodes).join("; ")))
            }
        }
        @if !failing_nodes.is_empty() { p.live-only { "The cluster still has its quorum." } }
        @for report in sites.iter().take(MAX_DESCRIBED_COUNT) {
            @let summary = snapshot.qualify_hints(&snapshot.list_problems(report)[0].summary);
            p { (links.link_site(&report.site.id)) ": " (render_sentence(&summary)) }
        }
        @if !declining_sites.is_empty() {
            .line {
                "Not flagged, but the plant's own check refuses the policy (" (declining_sites.len()) "): "
                (links.link_sites(declining_sites.iter().map(|report| &report.site.id)))
            }
        }
        @if sites.len() + declining_sites.len() > 0 { p { a href="#problems" { "All problems, and what to do" } } }
        @if subjects.is_empty() { p { "No active plant is silent or flagged, or reports a problem." } }
    };
    let (severity, answer) = match (subjects.len(), declining_sites.len()) {
        (0, 0) => (Severity::Success, "Nobody".into()),
        (0, count) => (Severity::Warning, format!("{} to check", format_quantity(count, "plant"))),
        _ => (Severity::Error, subjects.join(" and ")),
    };
    render_answer("attention", "Who needs attention?", severity, answer, details)
}
