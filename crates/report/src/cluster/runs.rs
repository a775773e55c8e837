//! A run: its outcome, its scores and its rounds.

use maud::{Markup, html};
use pessimist_ledger::{
    FLEET_BASELINE_SCORE, RefusalReason, ReleaseOutcome, Round, RoundStatus, Run, RunStatus, is_fleet_check,
};
use pessimist_types::Release;

use super::history::render_change;
use super::links::Links;
use super::snapshot::ClusterSnapshot;
use crate::chart::{Chart, Scale, Shape, render_chart};
use crate::diagnosis::can_train;
use crate::format::{format_interval, format_quantity, format_score, format_variant_words};
use crate::page::{
    Severity, render_answer, render_cells, render_optional, render_section, render_sentence, render_table, render_time,
};

const RUN_QUESTION: &str = "Did the night work?";

/// Says how the last release of `version` was undone, if it was. `releases` are newest first.
fn find_reversal(version: u64, releases: &[Release]) -> Option<&'static str> {
    let index = releases.iter().position(|release| release.version == version && !release.is_withdrawal)?;
    let next = releases[..index].last()?;
    if next.is_withdrawal { Some("withdrawn") } else { next.restored_release.map(|_| "rolled back") }
}

/// Only a run that released a version for good, and published at least half of its rounds, is a success.
pub fn classify_run(run: &Run, releases: &[Release]) -> (Severity, String) {
    if let Some(reversal) = run.released_version.and_then(|version| find_reversal(version, releases)) {
        return (Severity::Warning, format!("Its policy was released, and later {reversal}"));
    }
    let (closed_count, refused_count) = (run.count_closed_rounds(), run.refused_count);
    let is_mostly_refused = 2 * refused_count > closed_count;
    if let Some(name) = run.get_experiment() {
        let (severity, outcome) = match run.status {
            RunStatus::Running => (Severity::Neutral, format!("{closed_count} of {} rounds are done", run.round_count)),
            RunStatus::Cancelled => (Severity::Neutral, "cancelled".into()),
            _ if run.has_succeeded() => (Severity::Neutral, "finished".into()),
            _ => (Severity::Warning, "failed".into()),
        };
        return (severity, format!("Experiment {name}: {outcome}"));
    }
    match (run.status, run.released_version) {
        (RunStatus::Running, _) => (
            if is_mostly_refused { Severity::Warning } else { Severity::Neutral },
            format!("Running: {closed_count} of {} rounds are done", run.round_count),
        ),
        (_, Some(_)) if is_mostly_refused => {
            (Severity::Warning, format!("Released, but {refused_count} of {closed_count} rounds were refused"))
        }
        (_, Some(_)) if run.release_outcome == Some(ReleaseOutcome::Staged) => {
            (Severity::Success, "A new policy was released to the pilots".into())
        }
        _ if run.release_outcome == Some(ReleaseOutcome::Waiting) => {
            (Severity::Neutral, "Trained, while the pilots still have a candidate".into())
        }
        (_, Some(_)) => (Severity::Success, "A new policy was released".into()),
        (RunStatus::Cancelled, _) => (Severity::Warning, "Cancelled: nothing was released".into()),
        _ if run.has_succeeded() || run.best.is_some() && run.status != RunStatus::Failed => {
            (Severity::Warning, "The run released nothing new".into())
        }
        _ => (Severity::Error, "Failed: nothing was released".into()),
    }
}

/// Returns points above the logged operation under the fleet check. They rank policies, and are not a saving.
fn convert_score(check_id: &str, score: f64) -> f64 {
    if is_fleet_check(check_id) { 100.0 * (score - FLEET_BASELINE_SCORE) } else { score }
}

fn describe_score(check_id: &str, score: f64) -> String {
    match is_fleet_check(check_id) {
        true => format!("{} ({:+.1} points)", format_score(score), convert_score(check_id, score)),
        false => format_score(score),
    }
}

fn compare_scores(check_id: &str, scores: [f64; 2]) -> String {
    let [new, earlier] = scores.map(|score| convert_score(check_id, score));
    match is_fleet_check(check_id) {
        true => format!("scores {new:.2} points on the fleet check (higher is better), against {earlier:.2}"),
        false => format!("scores {} (higher is better), against {}", format_score(new), format_score(earlier)),
    }
}

fn get_check_id(snapshot: &ClusterSnapshot) -> &str {
    snapshot.status.run.as_ref().and_then(|run| run.baselines.as_ref()).map_or("", |baselines| &baselines.check_id)
}

/// Returns the outcome of the snapshot's run if too few of the awaited sites can upload for its open round's quorum.
pub fn classify_stall(snapshot: &ClusterSnapshot) -> Option<(Severity, String)> {
    let round = snapshot.rounds.last().filter(|round| round.status == RoundStatus::Open && !round.has_quorum())?;
    let awaited = snapshot.sites.iter().filter(|report| snapshot.awaited_sites.contains(&report.site.id));
    let training_count = awaited.filter(|report| can_train(report, &snapshot.status, snapshot.fetched_at_ms)).count();
    let (able_count, quorum_size) = (round.reported_count + training_count as u32, round.quorum_size);
    let counts = [(snapshot.status.live_site_count, "are online"), (able_count, "can train")];
    let (count, predicate) = counts.into_iter().find(|&(count, _)| count < quorum_size)?;
    Some((Severity::Warning, format!("Stalled: {count} of {quorum_size} required plants {predicate}")))
}

/// Answers for the last production run, so that a later experiment does not hide its outcome.
pub fn render_production_answer(snapshot: &ClusterSnapshot, links: &Links, footer: Markup) -> Markup {
    let Some(experiment) = snapshot.status.run.as_ref().filter(|run| run.get_experiment().is_some()) else {
        return render_run_answer(snapshot, links, footer);
    };
    let production = snapshot.production_run.as_ref();
    let (severity, answer) = production.map_or((Severity::Neutral, "No production run has started".into()), |run| {
        classify_run(run, &snapshot.releases)
    });
    let details = html! {
        @if let Some(run) = production {
            p { "That is " (links.link_record("run", run.run)) ", which started on " (render_time(run.started_at_ms)) "." }
        }
        p.message #experiment {
            (classify_run(experiment, &[]).1) ". The rounds below are those of its " (links.link_record("run", experiment.run)) "."
        }
        (footer)
    };
    render_answer("night", RUN_QUESTION, severity, answer, details)
}

pub fn render_run_answer(snapshot: &ClusterSnapshot, links: &Links, footer: Markup) -> Markup {
    let Some(run) = &snapshot.status.run else {
        return render_answer("night", RUN_QUESTION, Severity::Neutral, "No run has started", footer);
    };
    let question = if run.get_experiment().is_some() { "Did the experiment work?" } else { RUN_QUESTION };
    // After a change of the task's columns, the administrator or `local` makes the run's release.
    let manual_release = (snapshot.released_version.as_ref().map(|version| &version.manifest))
        .filter(|manifest| manifest.run == run.run && run.release_outcome == Some(ReleaseOutcome::NotCompared));
    let run = &Run {
        released_version: run.released_version.or(manual_release.map(|manifest| manifest.version)),
        ..run.clone()
    };
    let (mut severity, answer) = classify_stall(snapshot).unwrap_or_else(|| classify_run(run, &snapshot.releases));
    let quorum_failures: Vec<_> =
        snapshot.rounds.iter().filter(|round| round.reason == Some(RefusalReason::NoQuorum)).collect();
    if !quorum_failures.is_empty() && severity != Severity::Error {
        severity = Severity::Warning;
    }
    let details = html! {
        @if run.finished_at_ms.is_some() && run.released_version.is_none() {
            p { (render_sentence(&snapshot.qualify_hints(&run.describe_outcome()))) }
        }
        p {
            "In " (links.link_record("run", run.run)) ", " (run.published_count) " of " (run.round_count)
            " rounds were published and " (run.refused_count) " refused. It started on "
            (render_time(run.started_at_ms))
            @if let Some(end_ms) = run.finished_at_ms { " and took " (format_interval(run.started_at_ms, end_ms)) }
            @if run.status == RunStatus::DeadlineReached { ", until its deadline" } "."
        }
        @if let Some((best, earlier)) = run.best.zip(run.released_baseline) {
            p {
                "It selected " (links.link_record("version", best.version)) ", which "
                (compare_scores(get_check_id(snapshot), [best.score, earlier.score])) " for the earlier release, "
                (links.link_record("version", earlier.version)) "."
            }
        }
        @if let Some(round) = quorum_failures.last() {
            .line.warning #missing-sites {
                (format_quantity(quorum_failures.len(), "round")) " had no quorum. Missing in round " (round.round) ": "
                @if let Some(sites) = &round.missing_sites { (links.link_missing_sites(round.round, sites)) } @else { "not recorded" }
            }
        }
        @for change in snapshot.changes.iter().rev().filter(|change| change.run == Some(run.run)) {
            (render_change(Some(change)))
        }
        (footer)
    };
    render_answer("night", question, severity, answer, details)
}

pub fn render_live_round(snapshot: &ClusterSnapshot, links: &Links) -> Markup {
    let round = snapshot.rounds.last().filter(|round| round.closed_at_ms.is_none());
    let Some((round, run)) = round.zip(snapshot.status.run.as_ref()) else { return html! {} };
    let is_open = round.status == RoundStatus::Open;
    let format_remainder =
        |start_ms: u64, timeout_ms| format_interval(snapshot.fetched_at_ms, start_ms.saturating_add(timeout_ms));
    let content = html! {
        progress value=(round.reported_count) max=(round.active_site_count) aria-label="Sites that have reported" {}
        p {
            (round.reported_count) " of " (round.active_site_count) " plants have reported. The quorum is " (round.quorum_size)
            ". "
            @match round.quorum_at_ms.filter(|_| round.has_quorum()) {
                _ if !is_open => {}
                Some(time_ms) => {
                    "The round waits at most " (format_remainder(time_ms, run.timing.straggler_cap_ms)) " more."
                }
                None => {
                    "Without it, the round is refused in "
                    (format_remainder(round.opened_at_ms, run.timing.quorum_timeout_ms)) "."
                }
            }
        }
        .line { @if !snapshot.awaited_sites.is_empty() { "Waiting for " (links.link_sites(&snapshot.awaited_sites)) } }
    };
    render_section(
        "live-round",
        format!("Round {} is {}", round.round, if is_open { "open" } else { "merging" }),
        content,
    )
}

/// An untrained policy can score orders of magnitude below a trained one. Returns the lowest score to plot.
fn find_score_cutoff(mut scores: Vec<f64>) -> f64 {
    scores.sort_by(f64::total_cmp);
    match scores.get(scores.len() / 4).zip(scores.last()) {
        Some((quartile, max)) if quartile < max => max - 6.0 * (max - quartile),
        _ => f64::NEG_INFINITY,
    }
}

pub fn render_scores(snapshot: &ClusterSnapshot, best_plant_score: Option<f64>) -> Markup {
    let check_id = get_check_id(snapshot);
    let is_fleet = is_fleet_check(check_id);
    let levels = [
        ("Today's operation", "neutral", is_fleet.then_some(FLEET_BASELINE_SCORE)),
        (
            if is_fleet { "The earlier release, in the last round" } else { "The earlier release" },
            "warning",
            snapshot.status.run.as_ref().and_then(|run| Some(run.released_baseline?.score)),
        ),
        ("The best plant's operator", "success", best_plant_score),
    ];
    let scores = snapshot.rounds.iter().filter_map(|round| round.candidate_score);
    let cutoff = find_score_cutoff(scores.clone().chain(levels.iter().filter_map(|level| level.2)).collect());
    let omitted_count = scores.filter(|&score| score < cutoff).count();
    let list_points = |status| {
        let create_point = |round: &Round| {
            let score = round.candidate_score.filter(|&score| round.status == status && score >= cutoff)?;
            Some([round.round as f64, convert_score(check_id, score)])
        };
        snapshot.rounds.iter().filter_map(create_point).collect()
    };
    let mut layers = vec![
        ("", "policy", Shape::Line(list_points(RoundStatus::Published))),
        ("Published", "policy", Shape::Points(list_points(RoundStatus::Published))),
        ("Refused", "error", Shape::Points(list_points(RoundStatus::Refused))),
    ];
    layers.extend(
        levels
            .into_iter()
            .filter_map(|(label, class, score)| Some((label, class, Shape::Level(convert_score(check_id, score?))))),
    );
    let y_label = if is_fleet { "Points" } else { "Score" };
    let content = html! {
        (render_chart(Chart { x_label: "Round", x_scale: Scale::Integer, y_label, layers }))
        p.note {
            @if is_fleet {
                "The fleet check scores the candidates from the plants' summaries. Each round has its own summaries, so "
                "rounds differ by chance, and the run selects a late version rather than the highest. Points "
                "are not a saving: each plant estimates that from its whole log, and a trial measures it."
            } @else {
                "Scores are from the task's reference check, and higher is better. A rise from the first rounds, in "
                "which a new policy is untrained, is not a saving."
            }
            @if omitted_count > 0 { " Far below the chart: " (format_quantity(omitted_count, "round")) "." }
        }
    };
    render_section("scores", "Training progress", content)
}

fn describe_refusal(round: &Round, links: &Links) -> Option<Markup> {
    let rule = match round.reason? {
        RefusalReason::NoQuorum => format!("no quorum: {} sites are needed, 60% of the roster", round.quorum_size),
        RefusalReason::BelowPrevious => "more than 2% below the previous version".into(),
        RefusalReason::BelowBest => "too far below the best version".into(),
        RefusalReason::CheckFailed => "the reference check failed".into(),
        RefusalReason::MergeFailed => "the merge failed".into(),
        RefusalReason::RunFinished => "the run ended first".into(),
    };
    Some(html! {
        (rule)
        @if let Some(detail) = &round.detail { .note.message { (detail) } }
        @if let Some(sites) = &round.missing_sites {
            .note.message { "Missing: " (links.link_missing_sites(round.round, sites)) }
        }
    })
}

/// Lists the last `max_count` rounds, newest first.
pub fn render_rounds(snapshot: &ClusterSnapshot, links: &Links, max_count: usize) -> Markup {
    let rows = snapshot.rounds.iter().rev().take(max_count).map(|round| {
        render_cells![
            round.round,
            html! { span.error[round.status == RoundStatus::Refused] { (format_variant_words(round.status)) } },
            render_optional(round.version.map(|version| links.link_record("version", version))),
            render_optional(round.candidate_score.map(|score| describe_score(get_check_id(snapshot), score))),
            format!("{} of {}", round.reported_count, round.active_site_count),
            render_optional(round.closed_at_ms.map(|end_ms| format_interval(round.opened_at_ms, end_ms))),
            render_optional(describe_refusal(round, links)),
        ]
    });
    let content = html! {
        (render_table(["Round", "Outcome", "Version", "Score", "Sites", "Duration", "Reason"], rows))
        @if snapshot.rounds.len() > max_count {
            p { "All rounds are in " (links.link_record("run", snapshot.rounds[0].run)) "." }
        }
    };
    render_section("rounds", "Rounds", content)
}

#[cfg(test)]
mod tests {
    use pessimist_ledger::ScoredVersion;

    use super::*;

    #[test]
    fn completed_run_is_a_success_only_with_a_release_and_few_refusals() {
        let get_severity = |published_count: u32, released_version| {
            let best = (published_count > 0).then_some(ScoredVersion { version: 1, score: 0.0 });
            let (status, refused_count) = (RunStatus::Completed, 12 - published_count);
            classify_run(&Run { status, published_count, refused_count, best, released_version, ..Run::default() }, &[])
                .0
        };
        assert_eq!(get_severity(12, Some(1)), Severity::Success);
        assert_eq!(get_severity(12, None), Severity::Warning);
        assert_eq!(get_severity(1, Some(1)), Severity::Warning);
        assert_eq!(get_severity(0, None), Severity::Error);
    }

    #[test]
    fn chart_omits_only_outliers() {
        assert_eq!(find_score_cutoff(vec![-9000.0, -120.0, -115.0, -112.0, -110.0]), -170.0);
    }
}
