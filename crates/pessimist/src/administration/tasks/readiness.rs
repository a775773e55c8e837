//! Which sites could train on a task, according to their agents' last heartbeats.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::ensure;
use pessimist_ledger::{SiteStatus, TaskRevision, compute_quorum_size};
use pessimist_protocol::Client;
use pessimist_protocol::wire::SiteReport;
use pessimist_types::SiteId;
use serde::Serialize;

use crate::output::format_table;

/// How long the sites' checks of a proposal are awaited. An idle agent hears of a proposal and reports on it within two
/// polls, and imports its log in between.
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const UNCHECKED_REASON: &str = "not checked yet: its agent is offline, outdated, importing the log, or in a run";

/// Covers the active sites, which are those that a round's quorum counts.
#[derive(Serialize)]
pub struct TaskReport {
    #[serde(flatten)]
    revision: TaskRevision,
    quorum_size: usize,
    ready_sites: Vec<SiteId>,
    /// What each site lacks that has checked the task and is not ready.
    problems: BTreeMap<SiteId, String>,
    unchecked_sites: Vec<SiteId>,
}

impl TaskReport {
    pub fn new(revision: TaskRevision, sites: &[SiteReport]) -> Self {
        let (mut ready_sites, mut problems, mut unchecked_sites) = (Vec::new(), BTreeMap::new(), Vec::new());
        for SiteReport { site, health, .. } in sites.iter().filter(|report| report.site.status == SiteStatus::Active) {
            let check =
                health.iter().flat_map(|health| &health.task_checks).find(|check| check.bundle == revision.bundle);
            match check.map(|check| &check.problem) {
                Some(None) => ready_sites.push(site.id.clone()),
                Some(Some(problem)) => problems.extend([(site.id.clone(), problem.clone())]),
                None => unchecked_sites.push(site.id.clone()),
            }
        }
        let site_count = ready_sites.len() + problems.len() + unchecked_sites.len();
        let quorum_size = site_count.min(compute_quorum_size(site_count as u32) as usize);
        Self { revision, quorum_size, ready_sites, problems, unchecked_sites }
    }

    fn count_sites(&self) -> usize {
        self.ready_sites.len() + self.problems.len() + self.unchecked_sites.len()
    }

    pub fn require_quorum(&self) -> anyhow::Result<()> {
        ensure!(
            self.ready_sites.len() >= self.quorum_size,
            "too few sites are ready; wait for them, or pass --force\n{}",
            self.describe_task("proposed").trim_end()
        );
        Ok(())
    }

    pub fn describe_task(&self, state: &str) -> String {
        let Self { revision: TaskRevision { name, bundle, .. }, quorum_size, .. } = self;
        let (ready_count, site_count) = (self.ready_sites.len(), self.count_sites());
        let heading = format!(
            "Task {name:?} ({bundle:.12}) is {state}. {ready_count} of {site_count} sites are ready, and a round needs \
             {quorum_size}.\n"
        );
        let problems = self.problems.iter().map(|(site, problem)| (site, problem.as_str()));
        let rows = problems.chain(self.unchecked_sites.iter().map(|site| (site, UNCHECKED_REASON)));
        let rows = rows.chain(self.ready_sites.iter().map(|site| (site, "ready")));
        let table = format_table(["site", "state"], rows.map(|(site, state)| [site.to_string(), state.into()]));
        if site_count == 0 { heading } else { heading + &table }
    }
}

/// Returns once the sites that have not checked the task cannot decide its quorum, or after [`CHECK_TIMEOUT`].
pub async fn wait_for_checks(client: &Client, revision: &TaskRevision) -> anyhow::Result<TaskReport> {
    let start = Instant::now();
    loop {
        let report = TaskReport::new(revision.clone(), &client.list_sites().await?);
        let missing_count = report.quorum_size.saturating_sub(report.ready_sites.len());
        if !(1..=report.unchecked_sites.len()).contains(&missing_count) || start.elapsed() >= CHECK_TIMEOUT {
            return Ok(report);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
