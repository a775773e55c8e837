//! The files that `local` leaves in OUT, and the run's outcome.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use pessimist_files::{PRIVATE_MODE, PUBLIC_MODE, write_atomically};
use pessimist_ledger::{Manifest, Round, Run, RunStatus};
use pessimist_protocol::Client;
use pessimist_report::{
    ClusterSnapshot, PLANT_PAGE_FILE, find_site_problem, format_score, format_variant_words, render_plant_page,
    render_report,
};
use pessimist_site_store::{POLICY_FILE, SiteConfig};
use pessimist_types::{Adoption, RejectionReason, SiteId};
use rayon::prelude::*;

use super::evaluation::RunEvaluation;
use super::layout::Layout;
use super::site_results::{SiteResult, read_site_results};
use super::summary::{REPORT_FILE, Summary};
use super::task_directory::TaskDirectory;
use crate::output::format_reason;

/// Everything that the files need from the cluster.
pub struct Outputs {
    snapshot: ClusterSnapshot,
    ledger: Vec<u8>,
    /// The policy of the release in effect.
    released_policy: Option<Vec<u8>>,
    /// False if the release in effect belongs to another task than this run's.
    is_task_released: bool,
    upload_bytes_max: u64,
    /// The number of uploads that were rejected for their contents.
    rejection_counts: BTreeMap<(SiteId, String), usize>,
    site_config_paths: Vec<PathBuf>,
    /// The error with which `local` itself ended the run.
    failure: Option<String>,
    pub sites: Vec<SiteResult>,
    /// Set by [`Self::write_files`] for a generated fleet.
    pub evaluation: Option<RunEvaluation>,
}

impl Outputs {
    /// `run_number` is the run that `local` has started, if any. No earlier run is reported instead.
    pub async fn fetch_from_cluster(client: &Client, layout: &Layout, run_number: Option<u64>) -> Result<Self> {
        let (mut snapshot, ledger) =
            (ClusterSnapshot::fetch_from_cluster(client).await?, client.export_ledger().await?);
        if snapshot.status.run.take_if(|run| Some(run.run) != run_number).is_some() {
            snapshot.rounds.clear();
        }
        let released_task_hash = snapshot.released_version.as_ref().map(|version| version.manifest.task_hash);
        let release = snapshot
            .status
            .release
            .filter(|_| released_task_hash == snapshot.status.run.as_ref().map(|run| run.task_hash));
        let released_policy = match snapshot.status.release {
            Some(release) => Some(client.download_onnx(release.version).await?),
            None => None,
        };
        let (mut upload_bytes_max, mut rejection_counts) = (0, BTreeMap::new());
        for rounds in snapshot.rounds.chunks(8) {
            let uploads = try_join_all(rounds.iter().map(|round| client.list_round_uploads(round.round))).await?;
            for upload in uploads.into_iter().flatten() {
                upload_bytes_max = upload.receipt.size_bytes.max(upload_bytes_max);
                if let Some(reason @ (RejectionReason::Malformed | RejectionReason::NonFinite)) = upload.reason {
                    *rejection_counts.entry((upload.receipt.site, format_variant_words(reason))).or_default() += 1;
                }
            }
        }
        // The report shows the last heartbeats, but `local` may have removed a policy after its agent stopped.
        for report in &mut snapshot.sites {
            let Some((store, health)) = layout.policy_stores.get(&report.site.id).zip(report.health.as_mut()) else {
                continue;
            };
            if health.adoption.is_some() && !store.read_status()?.has_policy {
                (health.adoption, health.decline_reason) = (Some(Adoption::NoPolicy), None);
                (health.estimated_gain, health.estimated_gain_percent) = (None, None);
            }
        }
        let sites = read_site_results(layout, &snapshot.sites, release)?;
        let site_config_paths = layout.site_config_paths.clone();
        Ok(Self {
            snapshot,
            ledger,
            released_policy,
            is_task_released: release.is_some(),
            upload_bytes_max,
            rejection_counts,
            site_config_paths,
            failure: None,
            sites,
            evaluation: None,
        })
    }

    /// `local` can end a run only by cancelling it, so the ledger has neither the failure nor its cause.
    pub fn record_failure(&mut self, error: &anyhow::Error) {
        self.failure = Some(format!("{error:#}"));
        if let Some(run) = self.snapshot.status.run.as_mut().filter(|run| run.status == RunStatus::Cancelled) {
            (run.status, run.detail) = (RunStatus::Failed, self.failure.clone());
        }
    }

    pub fn write_files(
        &mut self,
        task_directory: &TaskDirectory,
        output_directory: &Path,
        wall_time: Duration,
    ) -> Result<()> {
        let write_file =
            |name: &str, contents: &[u8]| write_atomically(&output_directory.join(name), contents, PRIVATE_MODE);
        write_file("ledger.json", &self.ledger)?;
        self.create_summary(wall_time).write_file(output_directory)?;
        if let Some(policy) = &self.released_policy {
            write_atomically(&output_directory.join(POLICY_FILE), policy, PUBLIC_MODE)?;
            if self.check_outcome().is_ok()
                && pessimist_heating_sim::PolicyScorer::has_ground_truth(&task_directory.path)
            {
                // The simulator does not fit a task that was edited.
                self.evaluation = RunEvaluation::simulate_policies(task_directory, output_directory, policy)
                    .inspect_err(|error| eprintln!("warning: cannot evaluate the released policy: {error:#}"))
                    .ok();
            }
        } else if output_directory.join(POLICY_FILE).exists() {
            std::fs::remove_file(output_directory.join(POLICY_FILE)).context("cannot remove the withdrawn policy")?;
        }
        self.site_config_paths.par_iter().for_each(|path| {
            let config = SiteConfig::load_file(path);
            if let Err(error) = config.and_then(|config| write_plant_page(&config, &config.get_released_directory())) {
                eprintln!("warning: cannot write the plant's page for {}: {error:#}", path.display());
            }
        });
        let has_page =
            |site: &SiteId| output_directory.join("sites").join(site.as_str()).join(PLANT_PAGE_FILE).exists();
        let linked_sites = self.snapshot.sites.iter().map(|report| report.site.id.clone()).filter(has_page).collect();
        let benchmarks = self.evaluation.as_ref().map(|evaluation| &evaluation.benchmarks);
        let report = render_report(&task_directory.task.name, &self.snapshot, linked_sites, benchmarks);
        Ok(write_file(REPORT_FILE, report.as_bytes())?)
    }

    pub fn print_warnings(&self) {
        for ((site, reason), count) in &self.rejection_counts {
            eprintln!(
                "warning: site {site} had {count} uploads rejected as {reason}; run `pessimist check-log` on its log"
            );
        }
        for report in &self.snapshot.sites {
            let is_flagged = report.site.statistics.last_evidence.is_some_and(|evidence| evidence.flagged);
            if let Some(problem) = find_site_problem(report, &self.snapshot.status).filter(|_| is_flagged) {
                eprintln!("warning: site {} {problem}", report.site.id);
            }
        }
    }

    /// Describes a run that passed [`Self::check_outcome`].
    pub fn format_result(&self, output_directory: &Path) -> String {
        let format_path = |name: &str| output_directory.join(name).display().to_string();
        let mut lines = Vec::from_iter(self.evaluation.as_ref().map(RunEvaluation::format_costs));
        if let Some(run) = self.snapshot.status.run.as_ref().filter(|run| !self.is_release_from_run(run)) {
            let has_release = self.snapshot.released_version.is_some();
            let prefix = if has_release { "The earlier release stays" } else { "The fleet has no release yet" };
            lines.push(format!("{prefix}: {}", run.describe_outcome()));
        }
        if let Some(version) = &self.snapshot.released_version {
            let Manifest { version, run, score, .. } = version.manifest;
            let (path, score) = (format_path(POLICY_FILE), format_score(score));
            lines.push(format!("Policy: {path} (version {version} from run {run}, reference score {score})"));
        }
        let (adopted_count, site_count) = (self.sites.iter().filter(|site| site.adopted).count(), self.sites.len());
        lines.push(format!(
            "Site policies: {} (adopted by {adopted_count} of {site_count} sites)",
            format_path("sites")
        ));
        lines.push(format!("Report: {}", format_path(REPORT_FILE)));
        lines.join("\n")
    }

    fn create_summary(&self, wall_time: Duration) -> Summary<'_> {
        let status = &self.snapshot.status;
        let get_seconds = |round: &Round| Some(round.closed_at_ms?.saturating_sub(round.opened_at_ms) as f64 / 1000.0);
        Summary {
            final_version: status.state.latest_version,
            released_version: status.release.filter(|_| self.is_task_released).map(|release| release.version),
            status: status.run.as_ref().map(|run| run.status),
            error: self.check_outcome().err().map(|error| error.to_string()),
            wall_seconds: wall_time.as_secs_f64(),
            round_seconds: self.snapshot.rounds.iter().filter_map(get_seconds).collect(),
            rounds_refused: status.run.as_ref().map_or(0, |run| run.refused_count),
            upload_bytes_max: self.upload_bytes_max,
            sites: &self.sites,
            ..Summary::new()
        }
    }

    fn is_release_from_run(&self, run: &Run) -> bool {
        self.snapshot.released_version.as_ref().is_some_and(|version| version.manifest.run == run.run)
    }

    /// Fails unless the run completed with a usable version, and a policy for its task is released or with the pilots.
    pub fn check_outcome(&self) -> Result<()> {
        if let Some(failure) = &self.failure {
            bail!("{failure}");
        }
        let run = self.snapshot.status.run.as_ref().context("the run did not start")?;
        if run.status != RunStatus::Completed {
            bail!("the run ended as {}", format_reason(run.status, run.detail.as_ref()));
        }
        if self.is_release_from_run(run) {
            return Ok(());
        }
        let has_release = self.is_task_released || self.snapshot.status.candidate.is_some();
        let failure = run.describe_failure().or_else(|| (!has_release).then(|| run.describe_outcome()));
        match (failure, self.snapshot.rounds.iter().rfind(|round| round.reason.is_some())) {
            (None, _) => Ok(()),
            (Some(failure), None) => bail!(failure),
            (Some(failure), Some(round)) => {
                let (number, reason) = (round.index_in_run + 1, format_reason(round.reason, round.detail.as_ref()));
                bail!("{failure}; round {number} was refused as {reason}")
            }
        }
    }
}

/// A failure or an interruption leaves no page, since the earlier one would be outdated.
pub fn write_plant_page(config: &SiteConfig, directory: &Path) -> Result<()> {
    let path = directory.join(PLANT_PAGE_FILE);
    std::fs::create_dir_all(directory)?;
    std::fs::remove_file(&path).ok();
    write_atomically(&path, render_plant_page(config)?.as_bytes(), PRIVATE_MODE)?;
    Ok(pessimist_files::inherit_owner(&path)?)
}
