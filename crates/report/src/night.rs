//! The last run of a cluster, and its report.

use anyhow::Result;
use maud::{Markup, html};
use pessimist_ledger::{Round, RoundStatus, RunStatus, Version};
use pessimist_protocol::Client;
use pessimist_protocol::wire::{ClusterStatus, SiteReport};

use crate::chart::{Point, render_score_chart};
use crate::diagnosis::find_site_problem;
use crate::fetch::fetch_rounds;
use crate::format::{ABSENT, format_interval, format_optional, format_score, format_time, format_variant};
use crate::page::{render_figure, render_page, render_table};
use crate::sites::render_sites;

/// What the ledger holds about the last run, active or not.
pub struct Night {
    pub status: ClusterStatus,
    pub rounds: Vec<Round>,
    pub sites: Vec<SiteReport>,
    pub released_version: Option<Version>,
    /// The score of the version that the run started from.
    initial_score: Option<f64>,
}

/// Scores that only a simulator can give.
pub struct Benchmarks {
    /// The best plant's operator on the reference check.
    pub best_plant_reference_score: f64,
    /// Named scores on held-out conditions.
    pub held_out_scores: Vec<(&'static str, f64)>,
}

impl Night {
    pub async fn fetch_from_cluster(client: &Client) -> Result<Self> {
        let (status, sites) = tokio::try_join!(client.get_status(), client.list_sites())?;
        let rounds = match &status.run {
            Some(run) => fetch_rounds(client, run).await?,
            None => Vec::new(),
        };
        let released_version = match status.release {
            Some(release) => Some(client.get_version(release.version).await?),
            None => None,
        };
        let initial_score = match rounds.first() {
            Some(round) => Some(client.get_version(round.base_version).await?.manifest.score),
            None => None,
        };
        Ok(Self { status, rounds, sites, released_version, initial_score })
    }

    /// Answers the operator's three questions: did the run work, is the policy better, and which sites need attention.
    pub(crate) fn render_figures(&self) -> Markup {
        let run = self.status.run.as_ref();
        let problem_count = self.sites.iter().filter_map(|report| find_site_problem(report, &self.status)).count();
        let released = self.released_version.as_ref().map(|version| &version.manifest);
        html! {
            .figures {
                @if let Some(run) = run {
                    @let succeeded = run.has_succeeded();
                    @let failed = !succeeded && run.status != RunStatus::Running;
                    (render_figure(
                        &format!("Run {}", run.run),
                        html! { div.good[succeeded].bad[failed] { (format_variant(run.status)) } },
                        run.detail.clone().unwrap_or_else(|| format_time(run.started_at_ms)),
                    ))
                    (render_figure(
                        "Rounds published",
                        format!("{} of {}", run.published_count, run.round_count),
                        format!("{} refused", run.refused_count),
                    ))
                    (render_figure(
                        "Best score of the run",
                        format_optional(run.best, |best| format_score(best.score)),
                        format_optional(self.initial_score, |score| format!("started at {}", format_score(score))),
                    ))
                } @else {
                    (render_figure("Run", ABSENT, "none has started"))
                }
                (render_figure(
                    if self.status.state.release_held { "Release (held)" } else { "Release" },
                    format_optional(released, |manifest| format!("version {}", manifest.version)),
                    format_optional(released, |manifest| format!("score {}", format_score(manifest.score))),
                ))
                (render_figure(
                    "Sites that need attention",
                    html! { div.bad[problem_count > 0] { (problem_count) } },
                    format!("of {} active", self.status.state.roster_size),
                ))
            }
        }
    }

    /// Lists the rounds, newest first. `render_version` gives the cell of a published version.
    pub(crate) fn render_rounds(&self, render_version: fn(u64) -> Markup) -> Markup {
        let headings = ["Round", "Outcome", "Version", "Score", "Sites", "Duration", "Reason"];
        html! {
            section #rounds {
                h2 { "Rounds" }
                (render_table(&headings, html! {
                    @for round in self.rounds.iter().rev() {
                        tr {
                            td { (round.round) }
                            td.bad[round.status == RoundStatus::Refused] { (format_variant(round.status)) }
                            td { @if let Some(version) = round.version { (render_version(version)) } @else { (ABSENT) } }
                            td { (format_optional(round.candidate_score, format_score)) }
                            td { (round.reported_count) " of " (round.roster_size) }
                            td { (format_optional(round.closed_at_ms, |end| format_interval(round.opened_at_ms, end))) }
                            td { (format_variant(round.reason)) @if let Some(detail) = &round.detail { ": " (detail) } }
                        }
                    }
                }))
            }
        }
    }
}

/// Returns `report.html`.
pub fn render_report(task_name: &str, night: &Night, benchmarks: Option<&Benchmarks>) -> String {
    let create_point = |round: &Round| {
        let score = round.candidate_score.filter(|score| score.is_finite())?;
        Some(Point { number: round.round, score, is_refused: round.status == RoundStatus::Refused })
    };
    let points: Vec<Point> = night.rounds.iter().filter_map(create_point).collect();
    let best_plant_score = benchmarks.map(|benchmarks| benchmarks.best_plant_reference_score);
    let content = html! {
        (night.render_figures())
        section { h2 { "Score by round" } (render_score_chart("round", &points, best_plant_score)) }
        @if let Some(benchmarks) = benchmarks {
            section {
                h2 { "All simulated plants, on held-out weather" }
                (render_table(&["Controller", "Score"], html! {
                    @for (name, score) in &benchmarks.held_out_scores { tr { td { (name) } td { (format_score(*score)) } } }
                }))
            }
        }
        (render_sites(&night.sites, &night.status))
        (night.render_rounds(|version| html! { (version) }))
    };
    render_page(&format!("Pessimist report: {task_name}"), None, content)
}
