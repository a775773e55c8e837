//! The overview of a cluster's tasks. Each has all pages under `tasks/KEY/`, where the key is its name in hexadecimal.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use axum::http::StatusCode;
use futures::future::try_join_all;
use maud::{Markup, html};
use pessimist_ledger::Run;
use pessimist_protocol::Client;

use super::dashboard::{Dashboard, REPLY_TIMEOUT};
use super::links::Links;
use super::listing::Listing;
use super::runs::{classify_run, classify_stall};
use super::snapshot::ClusterSnapshot;
use crate::fetch::convert_not_found;
use crate::format::format_count;
use crate::page::{Severity, render_cells, render_optional, render_section, render_table};

const TASK_PREFIX: &str = "tasks/";

/// A name can hold any character, and a browser resolves even an escaped `..` in a path.
fn format_task_root(root: &str, name: &str) -> String {
    let cluster_root = root.split(TASK_PREFIX).next().unwrap_or(root);
    format!("{cluster_root}{TASK_PREFIX}{}/", hex::encode(name))
}

/// Returns the task's name and the rest of `path`.
fn split_task_path(path: &str) -> Option<(String, &str)> {
    let (key, rest) = path.strip_prefix(TASK_PREFIX)?.split_once('/')?;
    Some((String::from_utf8(hex::decode(key).ok()?).ok()?, rest))
}

/// Is empty for a cluster with one task.
pub async fn render_tasks(client: &Client, snapshot: &ClusterSnapshot, links: &Links) -> anyhow::Result<Markup> {
    let status = &snapshot.status;
    let (Links::Dashboard(root), 2..) = (links, status.tasks.len()) else { return Ok(html! {}) };
    let stalls = try_join_all(status.tasks.iter().map(async |task| match task.name == status.task_name {
        true => Ok(classify_stall(snapshot)),
        false => fetch_stall(&client.select_task(Some(&task.name)), task.run.as_ref()).await,
    }));
    let rows = status.tasks.iter().zip(stalls.await?).map(|(task, stall)| {
        let root = format_task_root(root, &task.name);
        // The task's own overview also says whether a release was taken back.
        let run = task.run.as_ref().filter(|run| run.released_version.is_none_or(|version| {
            task.release.is_some_and(|release| release.version == version)
        }));
        let outcome = stall.or(run.map(|run| classify_run(run, &[]))).map(|(severity, outcome)| severity.render_text(outcome));
        let links = Links::Dashboard(root.clone());
        render_cells![
            html! {
                .message { @if task.name == status.task_name { b { (task.name) } } @else { a href=(root) { (task.name) } } }
            },
            format_count(task.active_site_count as usize),
            html! {
                (render_optional(task.run.as_ref().map(|run| links.link_record("run", run.run))))
                @if let Some(outcome) = outcome { .message { (outcome) } }
            },
            html! {
                (render_optional(task.release.map(|release| links.link_record("version", release.version))))
                @if task.release_held { .warning { "Releases are held" } }
            },
            render_optional(task.start_time.as_ref()),
        ]
    });
    let content = html! {
        (render_table(["Task", "Active plants", "Last run", "Released", "Schedule"], rows))
        p.note.message { "The rest of this page is about " b { (status.task_name) } "." }
    };
    Ok(render_section("tasks", "Tasks", content))
}

/// [`classify_stall`] for the last `run` of the client's task. Only an active run takes a snapshot.
pub async fn fetch_stall(client: &Client, run: Option<&Run>) -> anyhow::Result<Option<(Severity, String)>> {
    if run.is_none_or(|run| run.finished_at_ms.is_some()) {
        return Ok(None);
    }
    Ok(classify_stall(&ClusterSnapshot::fetch_from_cluster(client).await?))
}

/// The dashboard of the client's task, and those of the tasks that a reader has opened.
pub struct TaskDashboards {
    client: Client,
    root: String,
    pub default: Arc<Dashboard>,
    opened: Mutex<BTreeMap<String, Arc<Dashboard>>>,
}

impl TaskDashboards {
    pub fn new(client: Client, root: String) -> Self {
        let default = Dashboard::new(client.clone(), root.clone()).into();
        Self { client, root, default, opened: Mutex::default() }
    }

    pub async fn render_path(&self, path: &str, from: Option<u64>, listing: Listing) -> (StatusCode, String) {
        let Some((name, path)) = split_task_path(path) else {
            return self.default.clone().render_path(path, from, listing).await;
        };
        let client = self.client.select_task(Some(&name));
        let known = self.opened.lock().expect("no holder panics").get(&name).cloned();
        if known.is_none()
            && let Ok(Ok(None)) = tokio::time::timeout(REPLY_TIMEOUT, client.get_status()).await.map(convert_not_found)
        {
            return self.default.render_missing_page(&format!("this cluster has no task `{name}`"));
        }
        let create_dashboard = || Dashboard::new(client, format_task_root(&self.root, &name)).into();
        let dashboard =
            self.opened.lock().expect("no holder panics").entry(name.clone()).or_insert_with(create_dashboard).clone();
        dashboard.render_path(path, from, listing).await
    }
}
