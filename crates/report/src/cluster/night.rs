//! What the pages read from the cluster about a run and the sites.

use std::collections::BTreeSet;

use anyhow::Result;
use pessimist_ledger::{
    MAX_STALENESS, RefusalReason, RejectionReason, Round, RoundStatus, Run, SiteId, SiteStatus, Version,
};
use pessimist_protocol::Client;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{ClusterStatus, SiteReport};
use pessimist_task::Task;

use crate::diagnosis::{Problem, list_site_problems};
use crate::fetch::{convert_not_found, fetch_rounds};

/// What the ledger holds about the last run, active or not.
pub struct Night {
    pub status: ClusterStatus,
    pub rounds: Vec<Round>,
    pub sites: Vec<SiteReport>,
    pub released_version: Option<Version>,
    /// Absent if a restore lost the released version's run.
    pub(super) released_task: Option<Task>,
    /// The sites that the open round lacks.
    pub(super) awaited_sites: Vec<SiteId>,
    /// The sites that the last round without a quorum lacked.
    pub(super) missing_sites: Vec<SiteId>,
    pub(super) fetched_at_ms: u64,
}

impl Night {
    pub async fn fetch_from_cluster(client: &Client) -> Result<Self> {
        Self::fetch_with_run(client, None).await
    }

    /// Describes `run`, if given, instead of the last run.
    pub(super) async fn fetch_with_run(client: &Client, run: Option<Run>) -> Result<Self> {
        let (mut status, sites) = tokio::try_join!(client.get_status(), client.list_sites())?;
        let fetched_at_ms = get_now_ms();
        status.run = run.or(status.run);
        let rounds = match &status.run {
            Some(run) => fetch_rounds(client, run).await?,
            None => Vec::new(),
        };
        let (mut released_version, mut released_task) = (None, None);
        if let Some(release) = status.release {
            let version = released_version.insert(client.get_version(release.version).await?);
            let description = convert_not_found(client.get_run_description(version.manifest.run).await)?;
            released_task = description.and_then(|description| Task::parse_toml(&description.spec.task_text).ok());
        }
        let (awaited_sites, missing_sites) = tokio::try_join!(
            fetch_absent_sites(client, &sites, &rounds, |round| round.status == RoundStatus::Open),
            fetch_absent_sites(client, &sites, &rounds, lacks_quorum),
        )?;
        Ok(Self { status, rounds, sites, released_version, released_task, awaited_sites, missing_sites, fetched_at_ms })
    }

    pub(super) fn list_problems(&self, report: &SiteReport) -> Vec<Problem> {
        list_site_problems(report, &self.status, self.fetched_at_ms)
    }

    /// Returns the sites that receive releases.
    pub(super) fn iterate_plants(&self) -> impl Iterator<Item = &SiteReport> {
        self.sites.iter().filter(|report| matches!(report.site.status, SiteStatus::Active | SiteStatus::Suspended))
    }
}

pub(super) fn lacks_quorum(round: &Round) -> bool {
    round.reason == Some(RefusalReason::NoQuorum)
}

/// Returns the active sites without a usable upload for the last of `rounds` that `is_selected` accepts.
async fn fetch_absent_sites(
    client: &Client,
    sites: &[SiteReport],
    rounds: &[Round],
    is_selected: fn(&Round) -> bool,
) -> Result<Vec<SiteId>> {
    use RejectionReason::{RoundRefused, RunFinished, Superseded};
    let Some(index) = rounds.iter().rposition(is_selected) else { return Ok(Vec::new()) };
    let round = &rounds[index];
    // Uploads keep waiting through rounds that are never sealed.
    let unsealed_count = rounds[..index].iter().rev().take_while(|round| round.sealed_at_ms.is_none()).count();
    let first_target = round.round - unsealed_count as u64;
    let mut reported = BTreeSet::new();
    for number in (first_target.saturating_sub(MAX_STALENESS).max(rounds[0].round)..=round.round).rev() {
        if reported.len() >= round.reported_count as usize {
            break;
        }
        let uploads = client.list_round_uploads(number).await?.into_iter().filter(|upload| {
            (first_target..=round.round).contains(&upload.receipt.target_round)
                && matches!(upload.reason, None | Some(RoundRefused | RunFinished | Superseded))
        });
        reported.extend(uploads.map(|upload| upload.receipt.site));
    }
    let roster = sites.iter().map(|report| &report.site);
    let roster = roster.filter(|site| site.status == SiteStatus::Active && site.first_round <= round.round);
    Ok(roster.map(|site| site.id.clone()).filter(|site| !reported.contains(site)).collect())
}
