//! The contents of the dashboard's pages.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Mutex;

use anyhow::Result;
use maud::{Markup, html};
use pessimist_ledger::{Evidence, MergedUpload, Node, RoundStatus};
use pessimist_protocol::Client;
use pessimist_protocol::wire::{PageQuery, SiteReport};
use pessimist_types::{Hash, Release, SiteId, Upload};

use super::answers::{render_answers, render_release_answer};
use super::history::{render_changes, render_merged_uploads, render_releases, render_runs, render_versions};
use super::links::Links;
use super::listing::Listing;
use super::runs::{render_live_round, render_rounds, render_run_answer, render_scores};
use super::sites::{
    format_weight, get_search_text, render_agent, render_problem_section, render_problems, render_sites, render_uploads,
};
use super::snapshot::ClusterSnapshot;
use super::tasks::{fetch_stall, render_tasks};
use crate::fetch::{convert_not_found, fetch_changes, fetch_releases, fetch_upload_list};
use crate::nodes::{NodeReport, inspect_cluster};
use crate::page::{render_section, render_table};

const PAGE_SIZE: usize = 50;
/// The most entries of upload lists that a flagged site's page reads. Each of its uploads takes a whole list, so the
/// page shows fewer uploads in a large fleet.
const MAX_EVIDENCE_ENTRY_COUNT: usize = 75_000;
const OVERVIEW_ROUND_COUNT: usize = 10;

/// An `Option` is the highest number that the page's list shows.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Page {
    Overview,
    Runs(Option<u64>),
    Releases(Option<u64>),
    Versions(Option<u64>),
    Changes(Option<u64>),
    Run(u64),
    Round(u64, Listing),
    Release(u64, Listing),
    Version(u64, Listing),
    Sites(Listing),
    Problems(Listing),
    Site(SiteId, Option<u64>),
}

impl Page {
    pub fn parse_path(path: &str, from: Option<u64>, listing: Listing) -> Option<Self> {
        Some(match path.split_once('/').unwrap_or((path, "")) {
            ("", "") => Self::Overview,
            ("runs", "") => Self::Runs(from),
            ("releases", "") => Self::Releases(from),
            ("versions", "") => Self::Versions(from),
            ("changes", "") => Self::Changes(from),
            ("runs", key) => Self::Run(key.parse().ok()?),
            ("rounds", key) => Self::Round(key.parse().ok()?, listing),
            ("releases", key) => Self::Release(key.parse().ok()?, listing),
            ("versions", key) => Self::Version(key.parse().ok()?, listing),
            ("sites", "") => Self::Sites(listing),
            ("problems", "") => Self::Problems(listing),
            ("sites", key) => Self::Site(key.parse().ok()?, from),
            _ => return None,
        })
    }

    pub fn format_title(&self) -> String {
        match self {
            Self::Overview => "Pessimist".into(),
            Self::Runs(_) => "Runs".into(),
            Self::Releases(_) => "Releases".into(),
            Self::Versions(_) => "Versions".into(),
            Self::Changes(_) => "Changes".into(),
            Self::Run(number) => format!("Run {number}"),
            Self::Round(number, _) => format!("Round {number}"),
            Self::Release(number, _) => format!("Release {number}"),
            Self::Version(number, _) => format!("Version {number}"),
            Self::Sites(_) => "Plants".into(),
            Self::Problems(_) => "Problems".into(),
            Self::Site(site, _) => format!("Plant {site}"),
        }
    }
}

pub struct PageRenderer {
    client: Client,
    links: Links,
    /// The last membership that was read, which names the nodes in an outage.
    known_members: Mutex<Vec<Node>>,
    /// The evidence by the upload's hash. Each entry takes a version's whole upload list to read, and never changes.
    known_evidence: tokio::sync::Mutex<BTreeMap<Hash, Evidence>>,
}

impl PageRenderer {
    pub fn new(client: Client, links: Links) -> Self {
        Self { client, links, known_members: Mutex::default(), known_evidence: Default::default() }
    }

    /// Returns the contents, or `None` if the cluster has no such record. The overview also has the nodes' reports,
    /// even in an outage.
    pub async fn render_page(&self, page: &Page) -> (Result<Option<Markup>>, Vec<NodeReport>) {
        let create_query = |&from| PageQuery { from, limit: Some(PAGE_SIZE + 1) };
        let mut nodes = Vec::new();
        let result = match page {
            Page::Overview => self.render_overview(&mut nodes).await.map(Some),
            Page::Runs(from) => self.render_run_list(create_query(from)).await.map(Some),
            Page::Releases(from) => self.render_release_list(create_query(from)).await.map(Some),
            Page::Versions(from) => self.render_version_list(*from).await.map(Some),
            Page::Changes(from) => self.render_change_list(create_query(from)).await.map(Some),
            Page::Run(number) => self.render_run(*number).await,
            Page::Round(number, listing) => self.render_round(*number, listing).await,
            Page::Release(number, listing) => self.render_release(*number, listing).await,
            Page::Version(number, listing) => self.render_version(*number, listing).await,
            Page::Sites(listing) => self.render_site_list(listing).await.map(Some),
            Page::Problems(listing) => self.render_problem_list(listing).await.map(Some),
            Page::Site(site, from) => self.render_site(site, create_query(from)).await,
        };
        (result, nodes)
    }

    /// Returns the task's name if the cluster has several tasks.
    pub async fn fetch_task_name(&self) -> Result<Option<String>> {
        let status = self.client.get_status().await?;
        Ok((status.tasks.len() > 1).then_some(status.task_name))
    }

    async fn render_overview(&self, nodes: &mut Vec<NodeReport>) -> Result<Markup> {
        let Self { client, links, .. } = self;
        let known_members = self.known_members.lock().expect("no holder panics").clone();
        let status;
        (status, *nodes) = inspect_cluster(client, &known_members).await?;
        *self.known_members.lock().expect("no holder panics") = status?.nodes;
        let snapshot = ClusterSnapshot::fetch_from_cluster(client).await?;
        let tasks = render_tasks(client, &snapshot, links).await?;
        let render_rows = |reports| render_sites(&snapshot, reports, links);
        Ok(html! {
            (tasks)
            (render_answers(&snapshot, nodes, links))
            (render_live_round(&snapshot, links))
            (render_section("sites", "Plants", links.render_first_items("sites", snapshot.sites.iter().collect(), render_rows)))
            (render_scores(&snapshot, None))
            (render_rounds(&snapshot, links, OVERVIEW_ROUND_COUNT))
        })
    }

    fn render_matching_sites<'a>(
        &self,
        snapshot: &ClusterSnapshot,
        reports: impl IntoIterator<Item = &'a SiteReport>,
        listing: &Listing,
    ) -> Markup {
        let render_rows = |reports| render_sites(snapshot, reports, &self.links);
        listing.render_items("", reports, |report| get_search_text(snapshot, report), render_rows)
    }

    async fn render_site_list(&self, listing: &Listing) -> Result<Markup> {
        let snapshot = ClusterSnapshot::fetch_without_rounds(&self.client).await?;
        Ok(html! { section #sites { (self.render_matching_sites(&snapshot, &snapshot.sites, listing)) } })
    }

    async fn render_problem_list(&self, listing: &Listing) -> Result<Markup> {
        let snapshot = ClusterSnapshot::fetch_without_rounds(&self.client).await?;
        let (reports, render_rows) =
            (snapshot.list_sites_with_problems(), |reports| render_problems(&snapshot, reports, &self.links));
        let table = listing.render_items("", reports, |report| get_search_text(&snapshot, report), render_rows);
        Ok(html! { section #problems { (table) } })
    }

    async fn render_round(&self, number: u64, listing: &Listing) -> Result<Option<Markup>> {
        let mut rounds = self.client.list_rounds(PageQuery { from: Some(number), limit: Some(1) }).await?;
        if let Some(round) = rounds.first_mut().filter(|round| round.status == RoundStatus::Open) {
            let snapshot = ClusterSnapshot::fetch_from_cluster(&self.client).await?;
            let is_current =
                snapshot.rounds.last().is_some_and(|last| (last.round, last.status) == (number, round.status));
            round.missing_sites = is_current.then(|| snapshot.awaited_sites.into_iter().collect());
        }
        let render_rows =
            |sites: Vec<&SiteId>| render_table(["Plant"], sites.iter().map(|site| [self.links.link_site(site)]));
        Ok(rounds.iter().find(|round| round.round == number).map(|round| {
            render_section(
                "sites",
                "Plants without a usable upload",
                html! {
                    p { (round.reported_count) " of " (round.active_site_count) " plants reported to this round of "
                        (self.links.link_record("run", round.run)) "." }
                    @if let Some(sites) = &round.missing_sites {
                        (listing.render_items("", sites, |site| site.to_string(), render_rows))
                    } @else { p.note { "They are not recorded." } }
                },
            )
        }))
    }

    async fn render_run_list(&self, query: PageQuery) -> Result<Markup> {
        let (runs, releases) =
            tokio::try_join!(self.client.list_runs(query), self.client.list_releases(PageQuery::default()))?;
        let (stall, (runs, older)) = (fetch_stall(&self.client, runs.first()).await?, split_page(&runs));
        Ok(html! {
            section #runs { (render_runs(runs, &releases, stall, &self.links)) (link_older_page(older.map(|run| run.run))) }
        })
    }

    async fn render_release_list(&self, query: PageQuery) -> Result<Markup> {
        let (snapshot, releases) =
            (ClusterSnapshot::fetch_without_rounds(&self.client).await?, fetch_releases(&self.client, query).await?);
        let (releases, older) = split_page(&releases);
        let table = self.render_release_table(releases).await?;
        Ok(html! {
            (render_release_answer(&snapshot, &self.links))
            section #releases { (table) (link_older_page(older.map(|release| release.release))) }
        })
    }

    /// `releases` are newest first.
    async fn render_release_table(&self, releases: &[Release]) -> Result<Markup> {
        let since_ms = releases.last().map_or(u64::MAX, |release| release.released_at_ms);
        Ok(render_releases(releases, &fetch_changes(&self.client, since_ms).await?, &self.links))
    }

    async fn render_version_list(&self, from: Option<u64>) -> Result<Markup> {
        let last = self.client.get_status().await?.state.latest_version.unwrap_or(0).min(from.unwrap_or(u64::MAX));
        let query = PageQuery { from: Some(last.saturating_sub(PAGE_SIZE as u64 - 1)), limit: Some(PAGE_SIZE) };
        let versions = self.client.list_versions(query).await?.into_iter().rev();
        let versions: Vec<_> = versions.filter(|version| version.manifest.version <= last).collect();
        let older = versions.last().and_then(|version| version.manifest.parent_version);
        Ok(html! { section #versions { (render_versions(&versions, &self.links)) (link_older_page(older)) } })
    }

    async fn render_change_list(&self, query: PageQuery) -> Result<Markup> {
        let changes = self.client.list_changes(query).await?;
        let (changes, older) = split_page(&changes);
        Ok(html! {
            section #changes { (render_changes(changes, &self.links)) (link_older_page(older.map(|change| change.change))) }
        })
    }

    async fn render_run(&self, number: u64) -> Result<Option<Markup>> {
        let Self { client, links, .. } = self;
        let Some(run) = convert_not_found(client.get_run(number).await)? else { return Ok(None) };
        let snapshot = ClusterSnapshot::fetch_with_run(client, Some(run)).await?;
        let releases: Vec<_> =
            snapshot.releases.iter().copied().filter(|release| release.run == Some(number)).collect();
        let table = self.render_release_table(&releases).await?;
        Ok(Some(html! {
            (render_run_answer(&snapshot, links, html! {}))
            (render_live_round(&snapshot, links))
            (render_section("releases", "Releases", table))
            (render_scores(&snapshot, None))
            (render_rounds(&snapshot, links, usize::MAX))
        }))
    }

    async fn render_release(&self, number: u64, listing: &Listing) -> Result<Option<Markup>> {
        let client = &self.client;
        let releases = fetch_releases(client, PageQuery { from: Some(number), limit: Some(1) }).await?;
        let snapshot = ClusterSnapshot::fetch_without_rounds(client).await?;
        let table = self.render_release_table(&releases).await?;
        let sites = snapshot
            .iterate_plants()
            .filter(|report| report.health.as_ref().is_some_and(|health| health.release == Some(number)));
        Ok(releases.iter().any(|release| release.release == number).then(|| {
            html! {
                section #releases { (table) }
                (render_section("sites", "Plants that have this release now", self.render_matching_sites(&snapshot, sites, listing)))
            }
        }))
    }

    async fn render_version(&self, number: u64, listing: &Listing) -> Result<Option<Markup>> {
        let Self { client, links, .. } = self;
        let Some(version) = convert_not_found(client.get_version(number).await)? else { return Ok(None) };
        let uploads = fetch_upload_list(client, &version).await?;
        let mut releases = fetch_releases(client, PageQuery::default()).await?;
        releases.retain(|release| release.version == number);
        let table = self.render_release_table(&releases).await?;
        let get_text = |upload: &MergedUpload| {
            let flag = if upload.evidence.flagged { "flagged" } else { "" };
            format!("{} {flag} {}", upload.site, format_weight(upload.evidence))
        };
        Ok(Some(html! {
            section #versions { (render_versions(slice::from_ref(&version), links)) }
            (render_section("releases", "Releases", table))
            (render_section("uploads", "Merged uploads", match uploads {
                Some(uploads) => listing.render_items("", uploads, get_text, |page| render_merged_uploads(&page, links)),
                None => html! { p.note { "The list was lost in a restore." } },
            }))
            (render_section("manifest", "Manifest", html! {
                "Hash: " code { (version.hash) } pre { (serde_json::to_string_pretty(&version.manifest)?) }
            }))
        }))
    }

    async fn render_site(&self, id: &SiteId, query: PageQuery) -> Result<Option<Markup>> {
        let Self { client, links, .. } = self;
        let snapshot = ClusterSnapshot::fetch_without_rounds(client).await?;
        let Some(report) = snapshot.sites.iter().find(|report| report.site.id == *id) else { return Ok(None) };
        let uploads = client.list_site_uploads(&report.site.id, query).await?;
        let is_flagged = report.site.statistics.flagged_count > 0;
        let max_count = if is_flagged { MAX_EVIDENCE_ENTRY_COUNT / snapshot.sites.len() } else { PAGE_SIZE };
        let (uploads, older) = uploads.split_at(uploads.len().min(max_count.clamp(1, PAGE_SIZE)));
        let (older, evidence) = (older.first(), self.fetch_evidence(if is_flagged { uploads } else { &[] }).await?);
        Ok(Some(html! {
            (render_problem_section(&snapshot, vec![report], links))
            section #sites {
                (render_sites(&snapshot, [report], links))
                @if let Some(release) = report.health.as_ref().and_then(|health| health.release) {
                    p { "The plant has " (links.link_record("release", release)) "." }
                }
            }
            (render_agent(report))
            (render_section("uploads", "Uploads", html! {
                (render_uploads(uploads, &evidence, links)) (link_older_page(older.map(|upload| upload.receipt.round)))
            }))
        }))
    }

    /// Returns how the merges treated `uploads`, by hash.
    async fn fetch_evidence(&self, uploads: &[Upload]) -> Result<BTreeMap<Hash, Evidence>> {
        let mut evidence = self.known_evidence.lock().await;
        for Upload { receipt, version, .. } in uploads {
            if let Some(version) = version.filter(|_| !evidence.contains_key(&receipt.hash)) {
                let list = fetch_upload_list(&self.client, &self.client.get_version(version).await?).await?;
                let entry = list.into_iter().flatten().find(|entry| entry.hash == receipt.hash);
                evidence.extend(entry.map(|entry| (entry.hash, entry.evidence)));
            }
        }
        Ok(evidence.clone())
    }
}

/// Returns the items to show, and the first item of the next page.
fn split_page<T>(items: &[T]) -> (&[T], Option<&T>) {
    (&items[..items.len().min(PAGE_SIZE)], items.get(PAGE_SIZE))
}

fn link_older_page(from: Option<u64>) -> Markup {
    html! { @if let Some(number) = from { p { a href={ "?from=" (number) } { "Older" } } } }
}
