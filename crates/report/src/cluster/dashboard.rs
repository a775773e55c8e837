//! Serves the cluster's pages, and their last known contents while the cluster does not answer.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use maud::{Markup, html};
use pessimist_protocol::Client;
use pessimist_protocol::runtime::get_now_ms;

use super::links::Links;
use super::listing::Listing;
use super::local_report::LocalOutput;
use super::nodes::render_nodes;
use super::pages::{Page, PageRenderer};
use crate::nodes::NodeReport;
use crate::page::{render_sentence, render_time, render_with_header};

const NAVIGATION: [(&str, &str); 6] = [
    ("", "Overview"),
    ("sites", "Plants"),
    ("runs", "Runs"),
    ("releases", "Releases"),
    ("versions", "Versions"),
    ("changes", "Changes"),
];
/// After this long, a request gets the page's last known contents.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const REFRESH_INTERVAL: Duration = Duration::from_secs(3);
const MAX_CACHED_PAGE_COUNT: usize = 100;

struct Outage {
    error: anyhow::Error,
    nodes: Vec<NodeReport>,
}

impl Outage {
    /// The client's error has a line for each address, to which this adds the node's name.
    fn describe_error(&self) -> String {
        let names = self.nodes.iter().filter_map(|node| Some((node.get_name()?, &node.address)));
        names.fold(format!("{:#}", self.error), |text, (name, address)| {
            text.replace(&format!(" {address}: "), &format!(" {name} ({address}): "))
        })
    }
}

#[derive(Clone, Default)]
struct CacheEntry {
    /// The page's last contents, with the time at which they were read.
    content: Option<(u64, Markup)>,
    /// The failure of the last attempt, if it failed.
    outage: Option<Arc<Outage>>,
}

pub struct Dashboard {
    renderer: PageRenderer,
    navigation: Markup,
    /// The selected task's name or, once the cluster is known to have several tasks, the default one's.
    task_name: Mutex<Option<String>>,
    local_output: Option<LocalOutput>,
    /// The report of `local` describes only that task.
    is_default_task: bool,
    cache: Mutex<BTreeMap<Page, CacheEntry>>,
}

impl Dashboard {
    /// `root` is the path of the overview.
    pub fn new(client: Client, root: String) -> Self {
        Self {
            navigation: html! { @for (path, name) in NAVIGATION { a href={ (root) (path) } { (name) } } },
            task_name: Mutex::new(client.get_selected_task().map(Into::into)),
            local_output: client.get_credentials().get_directory().and_then(LocalOutput::from_credentials),
            is_default_task: client.get_selected_task().is_none(),
            renderer: PageRenderer::new(client, Links::Dashboard(root)),
            cache: Mutex::default(),
        }
    }

    /// `path` is relative to the overview. `from` is the highest number that a list shows.
    pub async fn render_path(self: Arc<Self>, path: &str, from: Option<u64>, listing: Listing) -> (StatusCode, String) {
        if let Some(document) = self.local_output.as_ref().and_then(|output| output.read_plant_page(path)) {
            return (StatusCode::OK, document);
        }
        let render_missing = || self.render_missing_page(&format!("this cluster has no `{path}`"));
        let Some(page) = Page::parse_path(path, from, listing) else { return render_missing() };
        let has_report = page == Page::Overview && self.is_default_task;
        let report = self.local_output.as_ref().filter(|_| has_report).and_then(LocalOutput::read_report);
        let (status, content) = match report {
            Some(report) => (StatusCode::OK, report),
            None => match self.fetch_page(&page).await {
                Some(Some(content)) => (StatusCode::OK, content),
                Some(None) => return render_missing(),
                None => (StatusCode::BAD_GATEWAY, self.render_last_known(&page)),
            },
        };
        (status, self.render_document(&page.format_title(), Some(REFRESH_INTERVAL), content))
    }

    fn render_document(&self, heading: &str, refresh_interval: Option<Duration>, content: Markup) -> String {
        let task_name = self.task_name.lock().expect("no holder panics").clone();
        let title = task_name.as_ref().map_or(heading.into(), |name| format!("{heading}: {name}"));
        let header = html! {
            h1 { (heading) }
            nav { @if let Some(name) = task_name { b.message #task { (name) } } (self.navigation) }
        };
        render_with_header(&title, header, refresh_interval, content)
    }

    pub fn render_missing_page(&self, cause: &str) -> (StatusCode, String) {
        let content = html! { section { (render_sentence(cause)) " The links above list all that exists." } };
        (StatusCode::NOT_FOUND, self.render_document("Page not found", None, content))
    }

    /// Returns `None` if the cluster fails or is late, and `Some(None)` if it has no such page.
    async fn fetch_page(self: &Arc<Self>, page: &Page) -> Option<Option<Markup>> {
        // The task outlives the request, so that a late answer reaches the next one.
        let refresh = tokio::spawn(self.clone().refresh_page(page.clone()));
        // The overview waits for each node's state, and so detects an outage by itself.
        let is_awaited = *page == Page::Overview && self.get_entry(page).outage.is_none();
        let timeout = if is_awaited { Duration::MAX } else { REPLY_TIMEOUT };
        tokio::time::timeout(timeout, refresh).await.ok()?.ok()?
    }

    async fn refresh_page(self: Arc<Self>, page: Page) -> Option<Option<Markup>> {
        let started_at_ms = get_now_ms();
        let (result, nodes) = self.renderer.render_page(&page).await;
        if result.is_ok()
            && self.is_default_task
            && let Ok(name) = self.renderer.fetch_task_name().await
        {
            *self.task_name.lock().expect("no holder panics") = name;
        }
        let mut cache = self.cache.lock().expect("no holder panics");
        if cache.len() > MAX_CACHED_PAGE_COUNT {
            cache.retain(|page, _| *page == Page::Overview);
        }
        let entry = cache.entry(page).or_default();
        match result {
            Ok(content) => {
                *entry = CacheEntry { content: content.clone().map(|content| (started_at_ms, content)), outage: None };
                Some(content.map(|content| html! { (content) @if !nodes.is_empty() { (render_nodes(&nodes)) } }))
            }
            Err(error) => {
                entry.outage = Some(Outage { error, nodes }.into());
                None
            }
        }
    }

    fn get_entry(&self, page: &Page) -> CacheEntry {
        self.cache.lock().expect("no holder panics").get(page).cloned().unwrap_or_default()
    }

    fn render_last_known(&self, page: &Page) -> Markup {
        let CacheEntry { content, outage } = self.get_entry(page);
        let nodes = outage.as_ref().map_or(&[][..], |outage| &outage.nodes);
        html! {
            @if self.local_output.as_ref().is_some_and(LocalOutput::is_cluster_stopped) {
                section #outage {
                    (render_sentence("`pessimist local` has stopped its cluster. The overview shows its report once that is written"))
                }
            } @else if let Some(outage) = &outage {
                p.banner #outage {
                    b { "The cluster is unavailable. " } (render_sentence(&outage.describe_error()))
                    " The plants keep their policies."
                }
                @if !nodes.is_empty() { (render_nodes(nodes)) }
            } @else {
                p.banner #outage { b { "The cluster has not answered yet. " } "This page keeps trying." }
            }
            @if let Some((time_ms, content)) = content {
                p.warning #last-known { "The last known answers, from " (render_time(time_ms)) ":" }
                (content)
            }
        }
    }
}
