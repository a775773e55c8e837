//! The sites: what each runs, saves and uploads, and its problems.

use maud::{Markup, html};
use pessimist_ledger::{Evidence, RejectionReason, Upload, UploadStatus};
use pessimist_protocol::wire::{Adoption, SiteReport};

use super::links::Links;
use super::night::Night;
use crate::format::{format_count, format_percent_interval, format_variant};
use crate::page::{render_cells, render_optional, render_section, render_sentence, render_table, render_time};

/// What controls a plant, as of its last heartbeat.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PolicyState {
    EarlierRelease {
        release: u64,
        is_held: bool,
    },
    /// An agent of version 0.1 installs the shared policy.
    SharedPolicy,
    Adopted,
    Declined,
    NoPolicy,
    Unknown,
}

impl PolicyState {
    pub fn from_report(report: &SiteReport, last_release: u64) -> Self {
        let Some(health) = &report.health else { return Self::Unknown };
        match (health.release, health.adoption) {
            (None, _) | (_, Some(Adoption::NoPolicy)) => Self::NoPolicy,
            (Some(release), _) if release != last_release => Self::EarlierRelease { release, is_held: health.is_held },
            (_, Some(Adoption::Adopted)) => Self::Adopted,
            (_, Some(Adoption::Vetoed)) => Self::Declined,
            (_, None) => Self::SharedPolicy,
        }
    }

    pub fn is_outdated(&self) -> bool {
        matches!(self, Self::EarlierRelease { .. } | Self::SharedPolicy)
    }

    pub fn render_label(self, links: &Links) -> Markup {
        html! {
            span.warning[self.is_outdated()] {
                @match self {
                    Self::EarlierRelease { release, is_held } => {
                        "Still on " (links.link_record("release", release)) @if is_held { ", held by the plant" }
                    }
                    Self::SharedPolicy => "Shared policy, without safeguards",
                    Self::Adopted => "Adopted",
                    Self::Declined => "Declined",
                    Self::NoPolicy => "Own controller",
                    Self::Unknown => "Not reported",
                }
            }
        }
    }
}

pub fn format_weight(evidence: Evidence) -> String {
    format!("{:.1}%", 100.0 * evidence.weight)
}

/// Is empty if none of `reports` has a problem.
pub fn render_problems(night: &Night, reports: &[SiteReport], links: &Links) -> Markup {
    let sites = reports.iter().map(|report| (&report.site.id, night.list_problems(report)));
    let rows = sites.filter(|(_, problems)| !problems.is_empty()).map(|(site, problems)| {
        [
            links.link_site(site),
            html! { @for problem in &problems { .error.message { (render_sentence(&problem.summary)) } } },
            html! { @for problem in &problems { div { (render_sentence(problem.remedy)) } } },
        ]
    });
    let rows: Vec<_> = rows.collect();
    html! {
        @if !rows.is_empty() {
            (render_section("problems", "Problems", render_table(["Plant", "Problem", "What to do"], rows)))
        }
    }
}

pub fn render_sites<'a>(night: &Night, reports: impl IntoIterator<Item = &'a SiteReport>, links: &Links) -> Markup {
    let rows = reports.into_iter().map(|report| {
        let (statistics, health) = (&report.site.statistics, report.health.as_ref());
        let has_problem = !night.list_problems(report).is_empty();
        let measured = health.and_then(|health| Some(health.measured_savings.as_ref()?.percent));
        render_cells![
            links.link_site(&report.site.id),
            html! {
                @if has_problem { span.error { "needs attention" } } @else { (format_variant(report.site.status)) }
            },
            PolicyState::from_report(report, night.status.state.last_release).render_label(links),
            render_optional(measured.map(format_percent_interval)),
            render_optional(health.and_then(|health| health.estimated_gain_percent).map(format_percent_interval)),
            render_optional(statistics.last_evidence.map(format_weight)),
            statistics.merged_count,
            statistics.rejected_count - statistics.unused_count,
        ]
    });
    html! {
        (render_table(
            ["Plant", "State", "Policy", "Measured saving", "Estimated saving", "Weight", "Merged", "Rejected"], rows
        ))
        p.note {
            "Weight is the plant's share of its last merge. Upload counts cover all runs, and an upload to a refused "
            "round does not count as rejected."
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
        render_optional(statistics.last_diagnosis.as_ref().map(format_variant)),
        render_optional(statistics.last_evidence.map(|evidence| format!("{:.0}%", 100.0 * evidence.disagreement))),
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

pub fn render_uploads(uploads: &[Upload], links: &Links) -> Markup {
    let rows = uploads.iter().map(|upload| {
        let is_unused = matches!(upload.reason, Some(RejectionReason::RoundRefused | RejectionReason::RunFinished));
        let outcome = html! {
            @match upload.status {
                UploadStatus::Pending => "pending",
                UploadStatus::Merged => {
                    "merged into "
                    (render_optional(upload.version.map(|version| links.link_record("version", version))))
                }
                UploadStatus::Rejected if is_unused => { "unused: " (format_variant(upload.reason)) }
                UploadStatus::Rejected => span.error { "rejected: " (format_variant(upload.reason)) }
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
