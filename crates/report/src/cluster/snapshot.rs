//! What the pages read from the cluster about a run and the sites.

use std::collections::BTreeSet;

use anyhow::Result;
use pessimist_ledger::{Change, MAX_STALENESS, Round, RoundStatus, Run, SiteStatus, Version, add_task_to_hints};
use pessimist_protocol::Client;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{ClusterStatus, PageQuery, SiteReport};
use pessimist_task::Task;
use pessimist_types::{Release, SiteId, UploadStatus};

use crate::diagnosis::{Problem, find_reported_verdict_problem, list_site_problems};
use crate::fetch::{convert_not_found, fetch_changes, fetch_rounds};

/// What the ledger holds about the last run, active or not.
pub struct ClusterSnapshot {
    pub status: ClusterStatus,
    pub rounds: Vec<Round>,
    /// The last run that is no experiment. It is read with `rounds`, and only if `status.run` is an experiment.
    pub(super) production_run: Option<Run>,
    pub sites: Vec<SiteReport>,
    pub released_version: Option<Version>,
    /// Absent if a restore lost the released version's run.
    pub(super) released_task: Option<Task>,
    /// The sites that the open round lacks.
    pub(super) awaited_sites: BTreeSet<SiteId>,
    /// Newest first, as are `changes`.
    pub(super) releases: Vec<Release>,
    pub(super) changes: Vec<Change>,
    pub(super) fetched_at_ms: u64,
}

impl ClusterSnapshot {
    pub async fn fetch_from_cluster(client: &Client) -> Result<Self> {
        Self::fetch_with_run(client, None).await
    }

    /// In a cluster with several tasks, adds this task to each command that `text` advises.
    pub(super) fn qualify_hints(&self, text: &str) -> String {
        if self.status.tasks.len() > 1 { add_task_to_hints(text, &self.status.task_name) } else { text.into() }
    }

    /// Describes `run`, if given, instead of the last run.
    pub(super) async fn fetch_with_run(client: &Client, run: Option<Run>) -> Result<Self> {
        let mut snapshot = Self::fetch_sites_and_releases(client, run).await?;
        if let Some(run) = &snapshot.status.run {
            snapshot.rounds = fetch_rounds(client, run).await?;
            snapshot.awaited_sites = fetch_awaited_sites(client, &snapshot.sites, &snapshot.rounds).await?;
            if run.get_experiment().is_some() {
                let runs = client.list_runs(PageQuery::default()).await?;
                snapshot.production_run = runs.into_iter().find(|run| run.get_experiment().is_none());
            }
        }
        Ok(snapshot)
    }

    /// Leaves `rounds` and `awaited_sites` empty. They take as long to read as all the rest.
    pub(super) async fn fetch_without_rounds(client: &Client) -> Result<Self> {
        Self::fetch_sites_and_releases(client, None).await
    }

    async fn fetch_sites_and_releases(client: &Client, run: Option<Run>) -> Result<Self> {
        let (mut status, sites) = tokio::try_join!(client.get_status(), client.list_sites())?;
        let fetched_at_ms = get_now_ms();
        status.run = run.or(status.run);
        let (mut released_version, mut released_task) = (None, None);
        if let Some(release) = status.release {
            let version = released_version.insert(client.get_version(release.version).await?);
            let description = convert_not_found(client.get_run_description(version.manifest.run).await)?;
            released_task = description.and_then(|description| Task::parse_toml(&description.spec.task_text).ok());
        }
        let releases = client.list_releases(PageQuery::default()).await?;
        let times =
            [status.run.as_ref().map(|run| run.started_at_ms), releases.first().map(|last| last.released_at_ms)];
        let changes = fetch_changes(client, times.into_iter().flatten().min().unwrap_or(u64::MAX)).await?;
        Ok(Self {
            status,
            rounds: Vec::new(),
            production_run: None,
            sites,
            released_version,
            released_task,
            awaited_sites: BTreeSet::new(),
            releases,
            changes,
            fetched_at_ms,
        })
    }

    pub(super) fn list_problems(&self, report: &SiteReport) -> Vec<Problem> {
        let mut problems = list_site_problems(report, &self.status, self.fetched_at_ms);
        problems.extend(find_reported_verdict_problem(report));
        problems
    }

    /// Flagged sites are first. Those that only decline their policy and unused invitations are last.
    pub(super) fn list_sites_with_problems(&self) -> Vec<&SiteReport> {
        let mut reports: Vec<_> = self.sites.iter().filter(|report| !self.list_problems(report).is_empty()).collect();
        reports.sort_by_cached_key(|report| {
            let is_flagged = report.site.statistics.last_evidence.is_some_and(|evidence| evidence.flagged);
            (report.site.status == SiteStatus::Invited, !is_flagged, self.has_only_verdict_problem(report))
        });
        reports
    }

    /// Returns whether a site with problems has none that `pessimist status` lists.
    pub(super) fn has_only_verdict_problem(&self, report: &SiteReport) -> bool {
        list_site_problems(report, &self.status, self.fetched_at_ms).is_empty()
    }

    /// Returns the sites that receive releases.
    pub(super) fn iterate_plants(&self) -> impl Iterator<Item = &SiteReport> {
        self.sites.iter().filter(|report| report.site.status.receives_releases())
    }
}

/// Returns the active sites without an upload for the open round.
async fn fetch_awaited_sites(client: &Client, sites: &[SiteReport], rounds: &[Round]) -> Result<BTreeSet<SiteId>> {
    let Some((round, earlier_rounds)) = rounds.split_last().filter(|(round, _)| round.status == RoundStatus::Open)
    else {
        return Ok(BTreeSet::new());
    };
    // Uploads keep waiting through rounds that are never sealed.
    let unsealed_count = earlier_rounds.iter().rev().take_while(|round| round.sealed_at_ms.is_none()).count();
    let first_target = round.round - unsealed_count as u64;
    let mut reported = BTreeSet::new();
    for number in (first_target.saturating_sub(MAX_STALENESS).max(rounds[0].round)..=round.round).rev() {
        if reported.len() >= round.reported_count as usize {
            break;
        }
        let uploads = client.list_round_uploads(number).await?.into_iter().filter(|upload| {
            (first_target..=round.round).contains(&upload.receipt.target_round)
                && upload.status == UploadStatus::Pending
        });
        reported.extend(uploads.map(|upload| upload.receipt.site));
    }
    let roster = sites.iter().map(|report| &report.site);
    let roster = roster.filter(|site| site.status == SiteStatus::Active && site.first_round <= round.round);
    Ok(roster.map(|site| site.id.clone()).filter(|site| !reported.contains(site)).collect())
}
