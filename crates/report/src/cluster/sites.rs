//! The sites: what each runs, saves and uploads, and its problems.

use std::collections::BTreeMap;

use maud::{Markup, html};
use pessimist_ledger::{Evidence, SiteStatistics};
use pessimist_protocol::wire::SiteReport;
use pessimist_types::{Hash, Upload, UploadStatus};

use super::links::Links;
use super::policy_state::PolicyState;
use super::snapshot::ClusterSnapshot;
use crate::format::{format_count, format_percent_interval, format_variant_words};
use crate::page::{render_cells, render_optional, render_section, render_sentence, render_table, render_time};

/// Returns whether the merge left a flagged upload out. Some faults only flag it.
fn is_excluded(evidence: Evidence) -> bool {
    evidence.flagged && evidence.weight == 0.0
}

pub fn format_weight(evidence: Evidence) -> String {
    if is_excluded(evidence) { "excluded".into() } else { format!("{:.1}%", 100.0 * evidence.weight) }
}

/// Returns what a search looks at: the site's name, state, policy, weight, tags, mode, agent version and problems.
pub fn get_search_text(snapshot: &ClusterSnapshot, report: &SiteReport) -> String {
    let policy = PolicyState::from_report(report, snapshot.status.get_site_release(&report.site));
    let mut parts = vec![report.site.id.to_string(), format_variant_words(report.site.status), policy.format_label()];
    parts.extend(report.health.as_ref().map(|health| health.agent_version.clone()));
    parts.extend(report.site.statistics.last_evidence.map(format_weight));
    parts.extend(report.site.tags.iter().cloned());
    parts.extend(report.health.as_ref().and_then(|health| Some(format!("mode {}", health.mode?.as_str()))));
    parts.extend(
        snapshot.list_problems(report).into_iter().map(|problem| format!("needs attention {}", problem.summary)),
    );
    parts.join(" ")
}

/// Is empty if none of `reports` has a problem.
pub fn render_problem_section(snapshot: &ClusterSnapshot, mut reports: Vec<&SiteReport>, links: &Links) -> Markup {
    reports.retain(|report| !snapshot.list_problems(report).is_empty());
    let render_rows = |reports| render_problems(snapshot, reports, links);
    match reports.len() {
        0 => html! {},
        1 => render_section("problems", "Problems", render_rows(reports)),
        _ => render_section("problems", "Problems", links.render_first_items("problems", reports, render_rows)),
    }
}

pub fn render_problems(snapshot: &ClusterSnapshot, reports: Vec<&SiteReport>, links: &Links) -> Markup {
    let rows = reports.into_iter().map(|report| {
        let (site, problems) = (&report.site.id, snapshot.list_problems(report));
        let remedies = problems.chunk_by(|left, right| left.remedy == right.remedy);
        [
            links.link_site(site),
            html! { @for problem in &problems { .error.message { (render_sentence(&snapshot.qualify_hints(&problem.summary))) } } },
            html! { @for group in remedies { div { (render_sentence(&snapshot.qualify_hints(group[0].remedy))) } } },
        ]
    });
    render_table(["Plant", "Problem", "What to do"], rows)
}

/// `flagged_count` includes uploads to refused rounds, so it is no part of `merged_count`.
fn render_merged_count(statistics: &SiteStatistics) -> Markup {
    html! {
        (statistics.merged_count)
        @if statistics.flagged_count > 0 { .error { (statistics.flagged_count) " flagged" } }
    }
}

pub fn render_sites<'a>(
    snapshot: &ClusterSnapshot,
    reports: impl IntoIterator<Item = &'a SiteReport>,
    links: &Links,
) -> Markup {
    let rows = reports.into_iter().map(|report| {
        let (statistics, health) = (&report.site.statistics, report.health.as_ref());
        let has_problem = !snapshot.list_problems(report).is_empty();
        let measured = health.and_then(|health| Some(health.measured_savings.as_ref()?.percent));
        render_cells![
            links.link_site(&report.site.id),
            html! {
                @if has_problem { span.error { "needs attention" } } @else { (format_variant_words(report.site.status)) }
                @for tag in &report.site.tags { .note.message { (tag) } }
            },
            html! {
                (PolicyState::from_report(report, snapshot.status.get_site_release(&report.site)).render_label(links))
                @if let Some(reason) = health.and_then(|health| health.decline_reason.as_ref()) {
                    .note.message { (render_sentence(reason)) }
                }
            },
            // A link would double the keyboard's stops in this table. The policy links to an earlier release.
            render_optional(health.and_then(|health| Some(format!("release {}", health.release?)))),
            html! {
                (render_optional(health.and_then(|health| Some(health.mode?.as_str()))))
                @if let Some(health) = health { .note.message { "agent " (health.agent_version) } }
            },
            match measured {
                None if health.is_some_and(|health| health.has_trial) => html! { .note { "no figure; its own page says why" } },
                _ => render_optional(measured.map(format_percent_interval)),
            },
            render_optional(
                health.and_then(|health| health.estimated_gain_percent).map(|percent| format!("{:.1}%", percent.mean))
            ),
            render_optional(statistics.last_evidence.map(format_weight)),
            render_merged_count(statistics),
            statistics.rejected_count - statistics.unused_count,
        ]
    });
    html! {
        (render_table(
            [
                "Plant", "State", "Policy", "Release", "Mode", "Measured saving", "Estimated saving", "Weight", "Merged",
                "Rejected",
            ],
            rows
        ))
        p.note {
            "A negative saving is a loss. Weight is the plant's share of its last merge. Upload counts cover all runs. "
            "An upload to a refused round, or one that a newer upload replaced, does not count as rejected. "
            "A flagged upload counts as merged if its round was published, whatever its weight."
        }
    }
}

pub fn render_agent(report: &SiteReport) -> Markup {
    let (statistics, health) = (&report.site.statistics, report.health.as_ref());
    let row = [
        render_optional(report.seen_at_ms.map(render_time)),
        html! { .message { (render_optional(health.map(|health| &health.agent_version))) } },
        render_optional(report.site.certificate.map(|certificate| render_time(certificate.expires_at_ms))),
        render_optional(health.and_then(|health| Some(format_count(health.transition_count? as usize)))),
        render_optional(statistics.last_diagnosis.as_ref().map(format_variant_words)),
        render_optional(statistics.last_evidence.map(|evidence| match is_excluded(evidence) {
            true => "not measured: excluded from the merge".into(),
            false => format!("{:.0}%", 100.0 * evidence.disagreement),
        })),
    ];
    let content = html! {
        (render_table(
            ["Last seen", "Software", "Certificate expires", "Transitions", "Finding", "Disagreement"], [row]
        ))
        p.note {
            "Disagreement is how often the plant would move a setpoint in the opposite direction to the fleet. An "
            "unusual plant can disagree and be right, so only a fault in its data flags it."
        }
    };
    render_section("agent", "Agent and data", content)
}

/// `evidence` must hold the flagged ones among `uploads`.
pub fn render_uploads(uploads: &[Upload], evidence: &BTreeMap<Hash, Evidence>, links: &Links) -> Markup {
    let rows = uploads.iter().map(|upload| {
        let is_unused = upload.reason.is_some_and(|reason| reason.is_unused());
        let outcome = html! {
            @match upload.status {
                UploadStatus::Pending => "pending",
                UploadStatus::Merged => {
                    @match evidence.get(&upload.receipt.hash) {
                        Some(&evidence) if is_excluded(evidence) => span.error { "flagged, and excluded from " }
                        Some(evidence) if evidence.flagged => span.warning { "flagged, but merged into " }
                        _ => "merged into ",
                    }
                    (render_optional(upload.version.map(|version| links.link_record("version", version))))
                }
                UploadStatus::Rejected if is_unused => { "unused: " (format_variant_words(upload.reason)) }
                UploadStatus::Rejected => span.error { "rejected: " (format_variant_words(upload.reason)) }
            }
            @if let Some(detail) = &upload.detail { .note.message { (detail) } }
        };
        let receipt = &upload.receipt;
        render_cells![
            receipt.round,
            render_time(receipt.received_at_ms),
            links.link_record("version", receipt.base_version),
            outcome
        ]
    });
    render_table(["Round", "Received", "Trained from", "Outcome"], rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_of_refused_rounds_do_not_reduce_the_merged_count() {
        let statistics = SiteStatistics { merged_count: 4, flagged_count: 8, ..SiteStatistics::default() };
        assert_eq!(render_merged_count(&statistics).into_string(), r#"4<div class="error">8 flagged</div>"#);
    }
}
