//! The tables of runs, releases, versions and changes.

use maud::{Markup, html};
use pessimist_ledger::{Change, MergedUpload, Run, Version};
use pessimist_types::Release;

use super::links::Links;
use super::runs::classify_run;
use super::sites::format_weight;
use crate::format::{format_score, format_variant_words};
use crate::page::{Severity, render_cells, render_optional, render_table, render_time};
use crate::scores::{describe_gate, rescale_scores};

pub fn render_runs(runs: &[Run], releases: &[Release], stall: Option<(Severity, String)>, links: &Links) -> Markup {
    let rows = runs.iter().map(|run| {
        let (severity, outcome) =
            stall.clone().filter(|_| run.finished_at_ms.is_none()).unwrap_or_else(|| classify_run(run, releases));
        render_cells![
            links.link_record("run", run.run),
            render_time(run.started_at_ms),
            html! { .message { (severity.render_text(outcome)) } },
            format!("{} of {}", run.published_count, run.round_count),
            render_optional(run.released_version.map(|version| links.link_record("version", version))),
        ]
    });
    render_table(["Run", "Started", "Outcome", "Rounds published", "Released"], rows)
}

pub fn render_releases(releases: &[Release], changes: &[Change], links: &Links) -> Markup {
    let rows = releases.iter().map(|release| {
        let origin = html! {
            @match (release.restored_release, release.run) {
                (Some(target), _) => { "rollback to " (links.link_record("release", target)) }
                (_, Some(run)) => (links.link_record("run", run)),
                _ => "manual",
            }
            @if release.is_staged { ", to the pilots" }
        };
        let version = match release.get_named_version() {
            None => html! { "withdrawal" },
            Some(version) => {
                html! { @if release.is_withdrawal { "withdrawal of " } (links.link_record("version", version)) }
            }
        };
        let change = changes.iter().find(|change| change.release == Some(release.release));
        let operator = render_optional(change.map(|change| &change.operator));
        [links.link_record("release", release.release), render_time(release.released_at_ms), version, origin, operator]
    });
    render_table(["Release", "Time", "Version", "Origin", "Operator"], rows)
}

pub fn render_change(change: Option<&Change>) -> Markup {
    html! {
        @if let Some(Change { operator, description, changed_at_ms, .. }) = change {
            p.note.message { "Operator " b { (operator) } " " (description) " on " (render_time(*changed_at_ms)) "." }
        }
    }
}

pub fn render_changes(changes: &[Change], links: &Links) -> Markup {
    let rows = changes.iter().map(|change| {
        let subject = (change.release.map(|release| links.link_record("release", release)))
            .or(change.run.map(|run| links.link_record("run", run)))
            .or(change.site.as_ref().map(|site| links.link_site(site)));
        render_cells![
            change.change,
            render_time(change.changed_at_ms),
            change.operator,
            html! { .message { (change.description) } },
            render_optional(subject),
        ]
    });
    render_table(["Change", "Time", "Operator", "Action", "Concerns"], rows)
}

pub fn render_versions(versions: &[Version], links: &Links) -> Markup {
    let rows = versions.iter().zip(rescale_scores(versions)).map(|(Version { manifest, .. }, score)| {
        render_cells![
            links.link_record("version", manifest.version),
            render_time(manifest.published_at_ms),
            links.link_record("run", manifest.run),
            if manifest.is_releasable() { format_variant_words(manifest.kind) } else { "untrained".into() },
            format_score(score),
            describe_gate(manifest),
            format!("{} of {}", manifest.upload_count, manifest.active_site_count),
            render_optional(manifest.parent_version.map(|version| links.link_record("version", version))),
        ]
    });
    render_table(["Version", "Published", "Run", "Kind", "Score", "Compared by the gate", "Sites", "Parent"], rows)
}

pub fn render_merged_uploads(uploads: &[MergedUpload], links: &Links) -> Markup {
    let rows = uploads.iter().map(|upload| {
        render_cells![
            html! { (links.link_site(&upload.site)) @if upload.evidence.flagged { span.error { " (flagged)" } } },
            upload.round,
            links.link_record("version", upload.base_version),
            format_weight(upload.evidence),
            html! { code { (upload.hash) } },
        ]
    });
    render_table(["Plant", "Round", "Trained from", "Weight", "Hash"], rows)
}
