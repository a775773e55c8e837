//! Keeps the site policy current with the release and the log. It runs beside training, and needs no cluster.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pessimist_ledger::Release;
use pessimist_protocol::files::PUBLIC_MODE;
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::SiteView;
use tokio::sync::watch;

use super::log_check::compute_next_import_time;
use crate::background::run_in_background;
use crate::heartbeat::WarningLimiter;
use crate::log_source::LogSource;
use crate::policy_store::PolicyStore;
use crate::records::{SENT_HEALTH_FILE, write_record};
use crate::report::Report;
use crate::site_policy::{Derivation, ReleaseContents};
use crate::state::get_current_release;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Applies between runs. Each derivation is another chance for noise to pass the veto, so they are rare.
const REFRESH_INTERVAL: Duration = Duration::from_hours(24);
/// The time for which a starting agent waits to hear of a run or a newer release.
const FIRST_VIEW_TIMEOUT: Duration = Duration::from_secs(5);

/// When to derive the policy next.
struct Schedule {
    /// The current release has no stored result yet.
    is_release_new: bool,
    refresh_at: Instant,
    /// The log's fingerprint when the last derivation failed.
    failed_fingerprint: Option<u64>,
}

impl Schedule {
    /// An active run postpones a refresh to its end, and a newer release that is being downloaded replaces it.
    fn is_due(&mut self, view: Option<&SiteView>, release: Release) -> bool {
        let is_run_active = view.is_some_and(|view| view.active_run.is_some());
        if is_run_active {
            (self.refresh_at, self.failed_fingerprint) = (Instant::now(), None);
        }
        let is_superseded = view.and_then(get_current_release).is_some_and(|newest| newest.release > release.release);
        self.is_release_new || (!is_run_active && !is_superseded && Instant::now() >= self.refresh_at)
    }
}

pub(super) struct PolicyUpdater<'a> {
    pub(super) source: Arc<LogSource>,
    pub(super) store: PolicyStore,
    pub(super) report: &'a RefCell<Report>,
}

impl PolicyUpdater<'_> {
    /// Derives the policy for each new release, and again at the start, after each run and daily.
    pub(super) async fn run_updates(
        &self,
        mut views: watch::Receiver<Option<SiteView>>,
        mut releases: watch::Receiver<Option<ReleaseContents>>,
    ) -> anyhow::Result<()> {
        let mut warnings = WarningLimiter::default();
        let latest = self.store.read_status().ok().and_then(|status| status.latest);
        let stored_release = releases.borrow().as_ref().map(|contents| contents.release);
        let mut schedule = Schedule {
            is_release_new: latest.map(|record| record.release) != stored_release,
            refresh_at: Instant::now(),
            failed_fingerprint: None,
        };
        tokio::time::timeout(FIRST_VIEW_TIMEOUT, views.changed()).await.ok();
        loop {
            schedule.is_release_new |= releases.has_changed()?;
            let (contents, view) = (releases.borrow_and_update().clone(), views.borrow_and_update().clone());
            if let Some(contents) = contents.filter(|contents| schedule.is_due(view.as_ref(), contents.release)) {
                let release = contents.release.release;
                let error = self.update_policy(contents, &mut schedule, &mut releases).await.err();
                let problem = error.map(|error| format!("cannot install release {release}: {error:#}"));
                problem.iter().for_each(|problem| warnings.log_warning(problem));
                self.report.borrow_mut().installation_problem = problem;
            }
            tokio::select! {
                () = tokio::time::sleep(POLL_INTERVAL) => {}
                result = views.changed() => result?,
                _ = releases.changed() => schedule.is_release_new = true,
            }
        }
    }

    async fn update_policy(
        &self,
        contents: ReleaseContents,
        schedule: &mut Schedule,
        releases: &mut watch::Receiver<Option<ReleaseContents>>,
    ) -> anyhow::Result<()> {
        let (release, start, source) = (contents.release, Instant::now(), self.source.clone());
        let fingerprint = Some(tokio::task::spawn_blocking(move || source.compute_fingerprint()).await?);
        if !schedule.is_release_new && fingerprint == schedule.failed_fingerprint {
            schedule.refresh_at = compute_next_import_time(start);
            return Ok(());
        }
        let source = self.source.clone();
        let derivation = tokio::select! {
            biased;
            // A withdrawal does not wait for the derivation of the policy that it ends.
            _ = releases.changed() => {
                releases.mark_changed();
                return Ok(());
            }
            result = run_in_background(move || Ok(contents.derive_policy(&source))) => {
                result.unwrap_or_else(Derivation::UnusableLog)
            }
        };
        let has_failed = matches!(derivation, Derivation::UnusableLog(_));
        let store = self.store.clone();
        let result = run_blocking(move || derivation.store_result(release, &store)).await;
        *schedule = Schedule {
            is_release_new: result.is_err(),
            refresh_at: if has_failed { compute_next_import_time(start) } else { start + REFRESH_INTERVAL },
            failed_fingerprint: fingerprint.filter(|_| has_failed),
        };
        result
    }

    /// Reports the policy files, which the engineer's commands also change, and records what heartbeats carry.
    pub(super) async fn report_status(&self) -> anyhow::Result<()> {
        let mut warnings = WarningLimiter::default();
        let mut recorded_health = None;
        loop {
            let status = self.store.read_status().map_err(|error| warnings.log_warning(error));
            self.report.borrow_mut().policy = status.ok();
            let health = self.report.borrow().create_health();
            if recorded_health.replace(health.clone()).as_ref() != Some(&health) {
                let path = self.source.config.data_directory.join(SENT_HEALTH_FILE);
                let result = run_blocking(move || write_record(&path, &health, PUBLIC_MODE)).await;
                result.unwrap_or_else(|error| warnings.log_warning(error));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
