//! The dashboard's read-only pages.

use std::slice;
use std::sync::Mutex;

use anyhow::Result;
use axum::http::StatusCode;
use maud::{Markup, html};
use pessimist_ledger::Node;
use pessimist_protocol::Client;
use pessimist_protocol::wire::PageQuery;

use super::answers::{render_answers, render_release_answer};
use super::history::{render_merged_uploads, render_releases, render_runs, render_versions};
use super::links::Links;
use super::night::Night;
use super::runs::{render_live_round, render_rounds, render_run_answer, render_scores};
use super::sites::{render_agent, render_problems, render_sites, render_uploads};
use crate::fetch::{convert_not_found, fetch_upload_list};
use crate::format::format_gigabytes;
use crate::nodes::{NodeReport, inspect_cluster};
use crate::page::{
    Severity, render_cells, render_optional, render_page, render_section, render_sentence, render_table, render_time,
};

const PAGE_SIZE: usize = 50;
const OVERVIEW_ROUND_COUNT: usize = 10;

pub struct Dashboard {
    client: Client,
    links: Links,
    navigation: Markup,
    /// The last membership that was read, which names the nodes in an outage.
    known_members: Mutex<Vec<Node>>,
}

impl Dashboard {
    /// `root` is the path of the overview.
    pub fn new(client: Client, root: String) -> Self {
        let pages = [("", "Overview"), ("runs", "Runs"), ("releases", "Releases"), ("versions", "Versions")];
        let navigation = html! { @for (path, name) in pages { a href={ (root) (path) } { (name) } } };
        Self { client, links: Links::Dashboard(root), navigation, known_members: Mutex::default() }
    }

    /// `path` is relative to the overview. `from` is the highest number that a list shows.
    pub async fn render_path(&self, path: &str, from: Option<u64>) -> (StatusCode, String) {
        let (collection, key) = path.split_once('/').unwrap_or((path, ""));
        let query = PageQuery { from, limit: Some(PAGE_SIZE + 1) };
        let (title, result) = match (collection, key, key.parse()) {
            ("", "", _) => ("Pessimist", self.render_overview().await.map(Some)),
            ("runs", "", _) => ("Runs", self.render_run_list(query).await.map(Some)),
            ("releases", "", _) => ("Releases", self.render_release_list(query).await.map(Some)),
            ("versions", "", _) => ("Versions", self.render_version_list(from).await.map(Some)),
            ("runs", _, Ok(number)) => ("Run", self.render_run(number).await),
            ("releases", _, Ok(number)) => ("Release", self.render_release(number).await),
            ("versions", _, Ok(number)) => ("Version", self.render_version(number).await),
            ("sites", ..) => ("Plant", self.render_site(key, query).await),
            _ => ("", Ok(None)),
        };
        let (status, content) = match result {
            Ok(Some(content)) => (StatusCode::OK, content),
            Ok(None) => return self.render_missing_page(&format!("this cluster has no `{path}`")),
            Err(error) => (StatusCode::BAD_GATEWAY, render_outage(&error)),
        };
        (status, render_page(format!("{title} {key}").trim_end(), self.navigation.clone(), true, content))
    }

    pub fn render_missing_page(&self, cause: &str) -> (StatusCode, String) {
        let content = html! { section { (render_sentence(cause)) " The links above list all that exists." } };
        (StatusCode::NOT_FOUND, render_page("Page not found", self.navigation.clone(), false, content))
    }

    async fn render_overview(&self) -> Result<Markup> {
        let Self { client, links, .. } = self;
        let known_members = self.known_members.lock().expect("no holder panics").clone();
        let (status, nodes) = inspect_cluster(client, &known_members).await?;
        let fetch_night = async {
            let members = status?.nodes;
            *self.known_members.lock().expect("no holder panics") = members;
            Night::fetch_from_cluster(client).await
        };
        Ok(match fetch_night.await {
            Err(error) => html! { (render_outage(&error)) (render_nodes(&nodes)) },
            Ok(night) => html! {
                (render_answers(&night, &nodes, links))
                (render_live_round(&night, links))
                (render_section("sites", "Plants", render_sites(&night, &night.sites, links)))
                (render_scores(&night, None))
                (render_rounds(&night, links, OVERVIEW_ROUND_COUNT))
                (render_nodes(&nodes))
            },
        })
    }

    async fn render_run_list(&self, query: PageQuery) -> Result<Markup> {
        let runs = self.client.list_runs(query).await?;
        let (runs, older) = split_page(&runs);
        Ok(html! { section #runs { (render_runs(runs, &self.links)) (link_older_page(older.map(|run| run.run))) } })
    }

    async fn render_release_list(&self, query: PageQuery) -> Result<Markup> {
        let (night, releases) =
            (Night::fetch_from_cluster(&self.client).await?, self.client.list_releases(query).await?);
        let (releases, older) = split_page(&releases);
        Ok(html! {
            (render_release_answer(&night, &self.links))
            section #releases {
                (render_releases(releases, &self.links)) (link_older_page(older.map(|release| release.release)))
            }
        })
    }

    async fn render_version_list(&self, from: Option<u64>) -> Result<Markup> {
        let last = self.client.get_status().await?.state.latest_version.unwrap_or(0).min(from.unwrap_or(u64::MAX));
        let query = PageQuery { from: Some(last.saturating_sub(PAGE_SIZE as u64 - 1)), limit: Some(PAGE_SIZE) };
        let versions = self.client.list_versions(query).await?.into_iter().rev();
        let versions: Vec<_> = versions.filter(|version| version.manifest.version <= last).collect();
        let older = versions.last().and_then(|version| version.manifest.parent_version);
        Ok(html! { section #versions { (render_versions(&versions, &self.links)) (link_older_page(older)) } })
    }

    async fn render_run(&self, number: u64) -> Result<Option<Markup>> {
        let Self { client, links, .. } = self;
        let Some(run) = convert_not_found(client.get_run(number).await)? else { return Ok(None) };
        let night = Night::fetch_with_run(client, Some(run)).await?;
        let mut releases = client.list_releases(PageQuery::default()).await?;
        releases.retain(|release| release.run == Some(number));
        Ok(Some(html! {
            (render_run_answer(&night, links, html! {}))
            (render_live_round(&night, links))
            (render_section("releases", "Releases", render_releases(&releases, links)))
            (render_scores(&night, None))
            (render_rounds(&night, links, usize::MAX))
        }))
    }

    async fn render_release(&self, number: u64) -> Result<Option<Markup>> {
        let Self { client, links, .. } = self;
        let releases = client.list_releases(PageQuery { from: Some(number), limit: Some(1) }).await?;
        let night = Night::fetch_from_cluster(client).await?;
        let sites = night
            .iterate_plants()
            .filter(|report| report.health.as_ref().is_some_and(|health| health.release == Some(number)));
        Ok(releases.iter().any(|release| release.release == number).then(|| {
            html! {
                section #releases { (render_releases(&releases, links)) }
                (render_section("sites", "Plants that have this release now", render_sites(&night, sites, links)))
            }
        }))
    }

    async fn render_version(&self, number: u64) -> Result<Option<Markup>> {
        let Self { client, links, .. } = self;
        let Some(version) = convert_not_found(client.get_version(number).await)? else { return Ok(None) };
        let uploads = fetch_upload_list(client, &version).await?;
        let mut releases = client.list_releases(PageQuery::default()).await?;
        releases.retain(|release| release.version == number);
        Ok(Some(html! {
            section #versions { (render_versions(slice::from_ref(&version), links)) }
            (render_section("releases", "Releases", render_releases(&releases, links)))
            (render_section("uploads", "Merged uploads", match uploads {
                Some(uploads) => render_merged_uploads(&uploads, links),
                None => html! { p.note { "The list was lost in a restore." } },
            }))
            (render_section("manifest", "Manifest", html! {
                "Hash: " code { (version.hash) } pre { (serde_json::to_string_pretty(&version.manifest)?) }
            }))
        }))
    }

    async fn render_site(&self, id: &str, query: PageQuery) -> Result<Option<Markup>> {
        let Self { client, links, .. } = self;
        let night = Night::fetch_from_cluster(client).await?;
        let Some(report) = night.sites.iter().find(|report| report.site.id.as_str() == id) else { return Ok(None) };
        let uploads = client.list_site_uploads(&report.site.id, query).await?;
        let (uploads, older) = split_page(&uploads);
        Ok(Some(html! {
            (render_problems(&night, slice::from_ref(report), links))
            section #sites {
                (render_sites(&night, [report], links))
                @if let Some(release) = report.health.as_ref().and_then(|health| health.release) {
                    p {
                        "The plant has " (links.link_record("release", release))
                        ". Its own page says why it adopted or declined it."
                    }
                }
            }
            (render_agent(report))
            (render_section("uploads", "Uploads", html! {
                (render_uploads(uploads, links)) (link_older_page(older.map(|upload| upload.receipt.round)))
            }))
        }))
    }
}

/// Returns the items to show, and the first item of the next page.
fn split_page<T>(items: &[T]) -> (&[T], Option<&T>) {
    (&items[..items.len().min(PAGE_SIZE)], items.get(PAGE_SIZE))
}

fn link_older_page(from: Option<u64>) -> Markup {
    html! { @if let Some(number) = from { p { a href={ "?from=" (number) } { "Older" } } } }
}

fn render_outage(error: &anyhow::Error) -> Markup {
    html! {
        p.banner #outage {
            b { "The cluster is unavailable. " } (render_sentence(&format!("{error:#}")))
            " The plants keep their policies."
        }
    }
}

fn render_nodes(nodes: &[NodeReport]) -> Markup {
    let rows = nodes.iter().map(|node| {
        let health = node.health.as_ref();
        let severity = match health.is_some_and(|health| health.is_ready) {
            true if node.list_problems(nodes).is_empty() => Severity::Success,
            true => Severity::Warning,
            false => Severity::Error,
        };
        render_cells![
            node.get_name().unwrap_or(&node.address),
            html! { .message { (severity.render_text(node.describe_state(nodes))) } },
            node.address,
            render_optional(health.map(|health| format_gigabytes(health.free_disk_bytes))),
            render_optional(health.map(|health| render_time(health.certificate_expires_at_ms))),
            render_optional(health.map(|health| &health.software_version)),
        ]
    });
    let headings = ["Node", "State", "Address", "Free disk", "Certificate expires", "Software"];
    render_section("nodes", "Nodes", render_table(headings, rows))
}
