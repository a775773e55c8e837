//! Keeps the site policy current with the release and the log. It runs beside training, and needs no cluster.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::SiteView;
use pessimist_site_store::{
    Clearance, PolicyStore, WarningLimiter, compute_task_hash, find_plant_mode, read_candidate_usage,
};
use pessimist_supervisor::{read_live_problem, read_pause_reason};
use pessimist_types::Release;
use tokio::sync::watch;

use super::fetch::Fetcher;
use super::log_check::{FAILURE_RETRY_INTERVAL, compute_next_import_time};
use crate::background::run_log_job;
use crate::log_source::LogSource;
use crate::report::Report;
use crate::site_policy::{Derivation, ReleaseContents};
use crate::state::get_current_release;

/// The time between two checks of whether the site's policy must be derived.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two reads of the live process's problems and mode.
const LIVE_PROBLEM_INTERVAL: Duration = Duration::from_secs(5);
/// The time between two derivations from one release. Each is another chance for noise to pass the veto, so they are
/// rare.
const REFRESH_INTERVAL: Duration = Duration::from_hours(24);
/// A site that loses the cluster never hears that a run or a download has ended, so they delay a daily refresh only this long.
const MAX_POSTPONEMENT: Duration = Duration::from_hours(2);
/// The time for which a starting agent waits to hear of a run or a newer release.
const FIRST_VIEW_TIMEOUT: Duration = Duration::from_secs(5);

/// When to derive the policy next.
struct Schedule {
    /// The current release has no stored result yet.
    is_release_new: bool,
    /// The last derivation began during a run, or before the site knew whether one was active.
    is_provisional: bool,
    /// The clearance that applies to the current release.
    clearance: Clearance,
    refresh_at: Instant,
    derived_at: Instant,
    postponed_since: Option<Instant>,
    /// The log's fingerprint when the last derivation failed.
    failed_fingerprint: Option<u64>,
}

impl Schedule {
    fn update_clearance(&mut self, clearance: Clearance) {
        if clearance != self.clearance {
            (self.clearance, self.refresh_at, self.failed_fingerprint) = (clearance, Instant::now(), None);
        }
    }

    /// A run's flags and clearances apply when it ends, so a provisional derivation is repeated then.
    fn update_run_status(&mut self, is_between_runs: bool) {
        if self.is_provisional && is_between_runs {
            (self.is_provisional, self.refresh_at, self.failed_fingerprint) = (false, Instant::now(), None);
        }
    }

    fn is_retry_due(&self, fingerprint: Option<u64>, now: Instant) -> bool {
        self.is_release_new || fingerprint != self.failed_fingerprint || now >= self.derived_at + FAILURE_RETRY_INTERVAL
    }

    /// An active run postpones a refresh to its end, and a newer release that is being downloaded replaces it.
    fn is_due(&mut self, view: Option<&SiteView>, release: Release) -> bool {
        let is_run_active = view.is_some_and(|view| view.active_run.is_some());
        let is_superseded = view.and_then(get_current_release).is_some_and(|newest| newest.release > release.release);
        self.is_due_at(Instant::now(), is_run_active, is_superseded)
    }

    fn is_due_at(&mut self, now: Instant, is_run_active: bool, is_superseded: bool) -> bool {
        if is_run_active {
            (self.refresh_at, self.failed_fingerprint) = (now, None);
        }
        self.postponed_since = (is_run_active || is_superseded).then(|| self.postponed_since.unwrap_or(now));
        let is_overdue = |since: Instant| now >= (since + MAX_POSTPONEMENT).max(self.derived_at + REFRESH_INTERVAL);
        self.is_release_new || (now >= self.refresh_at && self.postponed_since.is_none_or(is_overdue))
    }
}

pub(super) struct PolicyUpdater<'a> {
    pub(super) source: Arc<LogSource>,
    pub(super) store: PolicyStore,
    pub(super) report: &'a RefCell<Report>,
    pub(super) fetcher: &'a Fetcher<'a>,
}

impl PolicyUpdater<'_> {
    /// Derives the policy for each new release, and again at the start, after each run and daily.
    pub(super) async fn run_updates(
        &self,
        mut views: watch::Receiver<Option<SiteView>>,
        mut releases: watch::Receiver<Option<ReleaseContents>>,
    ) -> anyhow::Result<()> {
        let mut warnings = WarningLimiter::default();
        let mut schedule = Schedule {
            is_release_new: false,
            is_provisional: false,
            clearance: Clearance::default(),
            refresh_at: Instant::now(),
            derived_at: Instant::now(),
            postponed_since: None,
            failed_fingerprint: None,
        };
        let mut is_history_partial = false;
        tokio::time::timeout(FIRST_VIEW_TIMEOUT, views.changed()).await.ok();
        loop {
            schedule.is_release_new |= releases.has_changed()?;
            let state = self.store.states.read_state();
            let (contents, view) = (releases.borrow_and_update().clone(), views.borrow_and_update().clone());
            let contents = contents.filter(|ReleaseContents { release, .. }| {
                release.is_withdrawal || !state.is_version_refused(release.hash)
            });
            if view.as_ref().is_some_and(|view| view.active_run.is_some()) {
                self.report.borrow_mut().is_derivation_current = false;
            }
            // A part of the history must not replace the policy that all of it gave.
            let was_partial = std::mem::replace(&mut is_history_partial, self.fetcher.is_history_partial());
            if was_partial && !is_history_partial {
                schedule.refresh_at = Instant::now();
            }
            let contents = contents.filter(|contents| {
                let has_policy = || self.report.borrow().policy.as_ref().is_some_and(|status| status.has_policy);
                !(is_history_partial && has_policy()) || self.store.is_derivation_missing(&contents.release)
            });
            if let Some(contents) = &contents {
                let task_hash = contents.task_text.as_deref().and_then(compute_task_hash);
                schedule.update_clearance(self.store.find_clearance(&state, task_hash));
                schedule.is_release_new |= self.store.is_derivation_missing(&contents.release);
            }
            let is_between_runs = view.as_ref().is_some_and(|view| view.active_run.is_none());
            schedule.update_run_status(is_between_runs);
            if let Some(contents) = contents.filter(|contents| schedule.is_due(view.as_ref(), contents.release)) {
                let release = contents.release.release;
                let error = self.update_policy(contents, !is_between_runs, &mut schedule, &mut releases).await.err();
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
        is_provisional: bool,
        schedule: &mut Schedule,
        releases: &mut watch::Receiver<Option<ReleaseContents>>,
    ) -> anyhow::Result<()> {
        let (release, start) = (contents.release, Instant::now());
        let derivation = tokio::select! {
            biased;
            // A later release waits neither for this derivation nor for a log that does not respond.
            _ = releases.changed() => {
                releases.mark_changed();
                return Ok(());
            }
            result = self.derive_policy(contents, schedule) => result?,
        };
        let Some((derivation, fingerprint, cpu_time)) = derivation else {
            schedule.refresh_at = compute_next_import_time(Duration::ZERO);
            return Ok(());
        };
        let has_failed = matches!(derivation, Derivation::UnusableLog(_));
        let (store, diagnosis) = (self.store.clone(), schedule.clearance.finding.clone());
        let store_result = move || {
            derivation.store_result(release, diagnosis, is_provisional, &store).map(|()| store.read_status().ok())
        };
        let result = run_blocking(store_result).await.map(|policy| {
            let mut report = self.report.borrow_mut();
            (report.is_derivation_current, report.policy) = (true, policy);
        });
        *schedule = Schedule {
            is_release_new: result.is_err(),
            is_provisional,
            clearance: std::mem::take(&mut schedule.clearance),
            refresh_at: if has_failed { compute_next_import_time(cpu_time) } else { start + REFRESH_INTERVAL },
            derived_at: start,
            postponed_since: None,
            failed_fingerprint: fingerprint.filter(|_| has_failed),
        };
        result
    }

    /// Also returns the log's fingerprint, if the log was needed, and the CPU time. Returns `None` if it has just failed on
    /// the same files.
    async fn derive_policy(
        &self,
        contents: ReleaseContents,
        schedule: &Schedule,
    ) -> anyhow::Result<Option<(Derivation, Option<u64>, Duration)>> {
        let (source, mut fingerprint) = (self.source.clone(), None);
        if contents.model.is_some() {
            fingerprint = Some(tokio::task::spawn_blocking(move || source.compute_fingerprint()).await?);
            if !schedule.is_retry_due(fingerprint, Instant::now()) {
                return Ok(None);
            }
        }
        let (source, clearance) = (self.source.clone(), schedule.clearance.clone());
        let (result, cpu_time) = run_log_job(move || Ok(contents.derive_policy(&source, &clearance))).await;
        Ok(Some((result.unwrap_or_else(Derivation::UnusableLog), fingerprint, cpu_time)))
    }

    /// Reports the plant's mode, the log's age, and what keeps the plant from getting advice, according to the supervisor
    /// or else to the last import.
    pub(super) async fn report_live_problem(&self) -> anyhow::Result<()> {
        let mut warnings = WarningLimiter::default();
        loop {
            let path = self.source.config.get_policy_path();
            let mode = find_plant_mode(&path);
            let latest = self.report.borrow().policy.as_ref().and_then(|policy| policy.latest.clone());
            let read_files = move || {
                let usage = latest.map_or(Ok(None), |latest| read_candidate_usage(&path, &latest))?;
                anyhow::Ok((read_live_problem(&path)?, read_pause_reason(&path)?, usage))
            };
            let (problem, spent_budget, usage) = run_blocking(read_files).await.unwrap_or_else(|error| {
                warnings.log_warning(error);
                (Some("the supervisor's state is unreadable".into()), None, None)
            });
            {
                let mut report = self.report.borrow_mut();
                report.live_problem = problem.or_else(|| self.source.describe_frozen_sensors());
                report.log_age_days = self.source.compute_age_days();
                (report.mode, report.spent_budget, report.candidate_usage) = (mode, spent_budget, usage);
            }
            tokio::time::sleep(LIVE_PROBLEM_INTERVAL).await;
        }
    }

    /// Reports the policy files, which the engineer's commands also change.
    pub(super) async fn report_status(&self) -> anyhow::Result<()> {
        let mut warnings = WarningLimiter::default();
        loop {
            let status = self.store.read_status().map_err(|error| warnings.log_warning(error));
            self.report.borrow_mut().policy = status.ok();
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_derivation_is_repeated_on_an_unchanged_log() {
        let start = Instant::now();
        let schedule = Schedule {
            is_release_new: false,
            is_provisional: false,
            clearance: Clearance::default(),
            refresh_at: start,
            derived_at: start,
            postponed_since: None,
            failed_fingerprint: Some(1),
        };
        let is_due =
            |(fingerprint, seconds)| schedule.is_retry_due(Some(fingerprint), start + Duration::from_secs(seconds));
        assert_eq!([(1, 5), (2, 5), (1, 60)].map(is_due), [false, true, true]);
    }

    #[test]
    fn provisional_derivation_is_repeated_when_the_run_has_ended() {
        let start = Instant::now();
        for (is_provisional, is_between_runs, expected) in
            [(true, true, true), (true, false, false), (false, true, false)]
        {
            let mut schedule = Schedule {
                is_release_new: false,
                is_provisional,
                clearance: Clearance::default(),
                refresh_at: start + REFRESH_INTERVAL,
                derived_at: start,
                postponed_since: None,
                failed_fingerprint: None,
            };
            schedule.update_run_status(is_between_runs);
            assert_eq!(schedule.is_due_at(Instant::now(), false, false), expected);
        }
    }

    #[test]
    fn a_run_or_a_download_that_never_ends_does_not_stop_the_daily_refresh() {
        let start = Instant::now();
        for (is_run_active, first_hour, expected_hour) in [(true, 1, 24), (true, 23, 25), (false, 1, 24)] {
            let mut schedule = Schedule {
                is_release_new: false,
                is_provisional: false,
                clearance: Clearance::default(),
                refresh_at: start + REFRESH_INTERVAL,
                derived_at: start,
                postponed_since: None,
                failed_fingerprint: None,
            };
            let is_due =
                |&hour: &u64| schedule.is_due_at(start + Duration::from_hours(hour), is_run_active, !is_run_active);
            assert_eq!((first_hour..100).find(is_due), Some(expected_hour));
        }
    }
}
