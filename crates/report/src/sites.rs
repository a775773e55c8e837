//! The table of sites, with those that need attention first.

use maud::{Markup, html};
use pessimist_ledger::Evidence;
use pessimist_protocol::wire::{ClusterStatus, SiteReport};

use crate::diagnosis::list_site_problems;
use crate::format::{ABSENT, format_optional, format_time, format_variant};
use crate::page::render_table;

/// Returns the weight and disagreement cells. `max_weight` is the full length of the bar.
pub fn render_evidence_cells(evidence: Option<Evidence>, max_weight: f32) -> Markup {
    html! {
        @if let Some(evidence) = evidence {
            td { meter value=(evidence.weight) max=(max_weight) {} (format!("{:.4}", evidence.weight)) }
            td.bad[evidence.flagged] { (format!("{:.0}%", 100.0 * evidence.disagreement)) }
        } @else {
            td { (ABSENT) } td { (ABSENT) }
        }
    }
}

pub fn find_max_weight(evidence: impl Iterator<Item = Evidence>) -> f32 {
    evidence.map(|evidence| evidence.weight).fold(0.0, f32::max)
}

pub fn render_sites(sites: &[SiteReport], status: &ClusterStatus) -> Markup {
    let mut rows: Vec<_> = sites
        .iter()
        .map(|report| {
            (
                list_site_problems(report, status, pessimist_protocol::runtime::get_now_ms())
                    .first()
                    .map(|problem| format!("{}. {}", problem.summary, problem.remedy)),
                &report.site,
            )
        })
        .collect();
    rows.sort_by_key(|(problem, _)| problem.is_none());
    let max_weight = find_max_weight(sites.iter().filter_map(|report| report.site.statistics.last_evidence));
    let headings = ["Site", "State", "Weight", "Disagreement", "Merged", "Rejected", "Last rejection", "Last upload"];
    html! {
        section #sites {
            h2 { "Sites" }
            (render_table(&headings, html! {
                @for (problem, site) in rows {
                    tr {
                        td { (site.id) }
                        td.bad[problem.is_some()] { (problem.unwrap_or_else(|| format_variant(site.status))) }
                        (render_evidence_cells(site.statistics.last_evidence, max_weight))
                        td { (site.statistics.merged_count) }
                        td { (site.statistics.rejected_count) }
                        td { (format_variant(site.statistics.last_rejection)) }
                        td { (format_optional(site.statistics.last_upload_at_ms, format_time)) }
                    }
                }
            }))
            p.note {
                "Weight and disagreement with the ensemble are from the site's last merge. A site whose setpoints are "
                "far from the policy's has little weight. Upload counts cover all runs."
            }
        }
    }
}
