//! `report.html`, which `local` writes.

use std::collections::BTreeSet;

use maud::{Markup, html};
use pessimist_types::SiteId;

use super::answers::render_answers;
use super::links::Links;
use super::runs::{render_rounds, render_scores};
use super::sites::render_sites;
use super::snapshot::ClusterSnapshot;
use crate::page::{render_cells, render_date, render_page, render_section, render_table};

/// Results that only a simulator can give.
pub struct Benchmarks {
    /// The best plant's operator on the reference check, if that is the simulator.
    pub best_plant_reference_score: Option<f64>,
    /// Each controller's change of the cost on held-out conditions, in percent of today's operation.
    pub cost_changes: Vec<(&'static str, f64)>,
}

/// `linked_sites` are those that have a page beside the report.
pub fn render_report(
    task_name: &str,
    snapshot: &ClusterSnapshot,
    linked_sites: BTreeSet<SiteId>,
    benchmarks: Option<&Benchmarks>,
) -> String {
    let links = &Links::Report(linked_sites);
    let content = html! {
        (render_answers(snapshot, &[], links))
        @if let Some(benchmarks) = benchmarks { (render_benchmarks(benchmarks)) }
        (render_section("sites", "Plants", render_sites(snapshot, &snapshot.sites, links)))
        (render_scores(snapshot, benchmarks.and_then(|benchmarks| benchmarks.best_plant_reference_score)))
        (render_rounds(snapshot, links, usize::MAX))
    };
    render_page(&format!("Pessimist report: {task_name}"), render_date(snapshot.fetched_at_ms), None, content)
}

fn render_benchmarks(benchmarks: &Benchmarks) -> Markup {
    let rows =
        benchmarks.cost_changes.iter().map(|(name, percent)| render_cells![name, format!("{:.1}%", 0.0 - percent)]);
    let content = html! {
        (render_table(["Controller", "Saving"], rows))
        p.note {
            "These plants are simulated, so their true costs are known. These figures cover all plants, on "
            "held-out weather and without a trial, so they differ from those above."
        }
    };
    render_section("benchmarks", "True savings on the simulator", content)
}
