//! Keeps the site policy current with the release and the log. It runs beside training, and needs no cluster.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pessimist_advice::read_live_problem;
use pessimist_files::PUBLIC_MODE;
use pessimist_ledger::Release;
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::SiteView;
use tokio::sync::watch;

use super::log_check::{FAILURE_RETRY_INTERVAL, compute_next_import_time};
use super::task_findings::TaskFindings;
use crate::background::run_log_job;
use crate::heartbeat::WarningLimiter;
use crate::log_source::LogSource;
use crate::policy_directory::{POLICY_FILE, TASK_FILE, compute_task_hash};
use crate::policy_store::{PolicyStatus, PolicyStore};
use crate::records::{HealthRecord, SENT_HEALTH_FILE, write_record};
use crate::report::Report;
use crate::site_policy::{Derivation, MergeDiagnosis, ReleaseContents};
use crate::state::get_current_release;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const LIVE_PROBLEM_INTERVAL: Duration = Duration::from_secs(5);
/// Applies between runs. Each derivation is another chance for noise to pass the veto, so they are rare.
const REFRESH_INTERVAL: Duration = Duration::from_hours(24);
/// A site that loses the cluster never hears that a run or a download has ended, so they delay a daily refresh only this long.
const MAX_POSTPONEMENT: Duration = Duration::from_hours(2);
/// The time for which a starting agent waits to hear of a run or a newer release.
const FIRST_VIEW_TIMEOUT: Duration = Duration::from_secs(5);

struct TaskHashes {
    /// Absent for a withdrawal.
    release: Option<String>,
    /// Absent before the site's first run.
    last_run: Option<String>,
}

/// When to derive the policy next.
struct Schedule {
    /// The current release has no stored result yet.
    is_release_new: bool,
    /// The diagnosis that applies to the current release.
    diagnosis: MergeDiagnosis,
    findings: TaskFindings,
    refresh_at: Instant,
    derived_at: Instant,
    postponed_since: Option<Instant>,
    /// The log's fingerprint when the last derivation failed.
    failed_fingerprint: Option<u64>,
}

impl Schedule {
    fn update_diagnosis(&mut self, view: Option<&SiteView>, tasks: &TaskHashes) {
        let (diagnosis, findings) = self.compute_diagnosis(view, tasks);
        self.findings = findings;
        if diagnosis != self.diagnosis {
            self.diagnosis = diagnosis;
            (self.refresh_at, self.failed_fingerprint) = (Instant::now(), None);
        }
    }

    /// Whether `view` has the diagnosis of a finished run. During a run, only a new release takes one, and only a fault.
    fn has_usable_diagnosis(&self, view: &SiteView) -> bool {
        let is_final = view.active_run.is_none() || self.is_release_new && view.diagnosis.is_some();
        // A restored cluster may report a fault that the site has not heard of, but cannot end one.
        let is_outdated = view.is_restoring || view.is_diagnosis_outdated && self.diagnosis.finding.is_some();
        is_final && !is_outdated
    }

    /// Returns the values of `self.diagnosis` and `self.findings` after `view`.
    fn compute_diagnosis(&self, view: Option<&SiteView>, tasks: &TaskHashes) -> (MergeDiagnosis, TaskFindings) {
        let (mut diagnosis, mut findings) = (self.diagnosis.clone(), self.findings.clone());
        let (release_task, last_run_task) = (tasks.release.as_deref(), tasks.last_run.as_deref());
        if let Some(task) = release_task {
            findings.add_task(task, diagnosis.finding.clone());
        }
        let view = view.filter(|view| self.has_usable_diagnosis(view));
        if let Some(view) = view {
            let reported = MergeDiagnosis {
                finding: view.diagnosis.clone(),
                version: view.diagnosis_version,
                round: view.diagnosis_round,
            };
            // A fault that is reported during a run may be from the earlier run, which made the release.
            let judged_task =
                if view.active_run.is_some() { release_task.or(last_run_task) } else { last_run_task.or(release_task) };
            // It may also be from the active run of another task, so it cannot replace a stricter finding.
            if let Some(task) = judged_task
                && (last_run_task.is_none_or(|last_run| last_run == task)
                    || reported.is_stricter_than(findings.get_finding(task).as_deref()))
            {
                findings.record_diagnosis(task, &reported);
            }
            if release_task.zip(last_run_task).is_none_or(|(release, last_run)| release == last_run) {
                diagnosis = reported;
            }
        }
        if let Some(task) = release_task {
            diagnosis.finding = findings.get_finding(task);
        }
        // A rollback restores its task's fault at once, but only a usable view ends a fault.
        if view.is_none() && !diagnosis.is_stricter_than(self.diagnosis.finding.as_deref()) {
            diagnosis = self.diagnosis.clone();
        }
        (diagnosis, findings)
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

/// Without a hold, `released/` is written before `latest/`, so a crash can leave a new fault only there.
fn get_stored_diagnosis(status: &PolicyStatus) -> MergeDiagnosis {
    let installed = status.installed.as_ref().filter(|record| !status.is_held && record.diagnosis.is_some());
    (installed.or(status.latest.as_ref()))
        .map(|record| MergeDiagnosis {
            finding: record.diagnosis.clone(),
            version: record.diagnosis_version,
            round: record.diagnosis_round,
        })
        .unwrap_or_default()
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
        let status = self.store.read_status().unwrap_or_default();
        let stored_release = releases.borrow().as_ref().map(|contents| contents.release);
        let mut stored_findings = TaskFindings::read_file(&self.source.config.data_directory)
            .map_err(|error| warnings.log_warning(error))
            .unwrap_or_default();
        // An earlier agent, or one that could not write the file, may have stored a fault that `stored_findings` lacks.
        if !stored_findings.has_finding_as_strict_as(&get_stored_diagnosis(&status)) {
            stored_findings = TaskFindings::default();
        }
        let mut schedule = Schedule {
            is_release_new: status.latest.as_ref().map(|record| record.release) != stored_release,
            diagnosis: get_stored_diagnosis(&status),
            findings: stored_findings.clone(),
            refresh_at: Instant::now(),
            derived_at: Instant::now(),
            postponed_since: None,
            failed_fingerprint: None,
        };
        tokio::time::timeout(FIRST_VIEW_TIMEOUT, views.changed()).await.ok();
        loop {
            schedule.is_release_new |= releases.has_changed()?;
            let (contents, view) = (releases.borrow_and_update().clone(), views.borrow_and_update().clone());
            let contents = contents.filter(|contents| !self.store.is_release_undone(&contents.release));
            if view.as_ref().is_some_and(|view| view.active_run.is_some()) {
                self.report.borrow_mut().is_derivation_current = false;
            }
            if let Some(contents) = &contents {
                schedule.update_diagnosis(view.as_ref(), &self.read_task_hashes(contents));
            }
            self.store_fault(&schedule.diagnosis).await.unwrap_or_else(|error| warnings.log_warning(error));
            if schedule.findings != stored_findings {
                let (source, findings) = (self.source.clone(), schedule.findings.clone());
                match run_blocking(move || findings.write_file(&source.config.data_directory)).await {
                    Ok(()) => stored_findings = schedule.findings.clone(),
                    Err(error) => warnings.log_warning(error),
                }
            }
            if let Some(contents) = contents.filter(|contents| schedule.is_due(view.as_ref(), contents.release)) {
                let release = contents.release.release;
                let error = self.update_policy(contents, &mut schedule, views.clone(), &mut releases).await.err();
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

    fn read_task_hashes(&self, contents: &ReleaseContents) -> TaskHashes {
        let last_text = std::fs::read(self.source.config.data_directory.join(TASK_FILE)).ok();
        // An invalid text has the empty hash, which differs from that of every valid task.
        let compute_hash = |text: &[u8]| compute_task_hash(text).unwrap_or_default();
        TaskHashes {
            release: contents.task_text.as_deref().map(compute_hash),
            last_run: last_text.as_deref().map(compute_hash),
        }
    }

    /// Stores a fault before the derivation, which a run, a download or the log can delay indefinitely.
    async fn store_fault(&self, diagnosis: &MergeDiagnosis) -> anyhow::Result<()> {
        let (store, diagnosis) = (self.store.clone(), diagnosis.clone());
        run_blocking(move || store.store_fault(&diagnosis)).await
    }

    async fn update_policy(
        &self,
        contents: ReleaseContents,
        schedule: &mut Schedule,
        mut views: watch::Receiver<Option<SiteView>>,
        releases: &mut watch::Receiver<Option<ReleaseContents>>,
    ) -> anyhow::Result<()> {
        let (release, start) = (contents.release, Instant::now());
        let has_new_fault = |view: &Option<SiteView>| {
            let (diagnosis, _) = schedule.compute_diagnosis(view.as_ref(), &self.read_task_hashes(&contents));
            diagnosis.is_stricter_than(schedule.diagnosis.finding.as_deref())
        };
        let derivation = tokio::select! {
            biased;
            // A later release waits neither for this derivation nor for a log that does not respond.
            _ = releases.changed() => {
                releases.mark_changed();
                return Ok(());
            }
            // Nor does a fault.
            Ok(()) = async { views.wait_for(has_new_fault).await.map(drop) } => return Ok(()),
            result = self.derive_policy(contents.clone(), schedule) => result?,
        };
        let Some((derivation, fingerprint, cpu_time)) = derivation else {
            schedule.refresh_at = compute_next_import_time(Duration::ZERO);
            return Ok(());
        };
        let has_failed = matches!(derivation, Derivation::UnusableLog(_));
        let (store, diagnosis) = (self.store.clone(), schedule.diagnosis.clone());
        let store_result =
            move || derivation.store_result(release, diagnosis, &store).map(|()| store.read_status().ok());
        let result = run_blocking(store_result).await.map(|policy| {
            let mut report = self.report.borrow_mut();
            (report.is_derivation_current, report.policy) = (true, policy);
        });
        *schedule = Schedule {
            is_release_new: result.is_err(),
            diagnosis: std::mem::take(&mut schedule.diagnosis),
            findings: std::mem::take(&mut schedule.findings),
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
        let (source, diagnosis) = (self.source.clone(), schedule.diagnosis.clone());
        let (result, cpu_time) = run_log_job(move || Ok(contents.derive_policy(&source, &diagnosis))).await;
        Ok(Some((result.unwrap_or_else(Derivation::UnusableLog), fingerprint, cpu_time)))
    }

    /// Reports what keeps the plant from getting advice, according to the supervisor or else to the last import.
    pub(super) async fn report_live_problem(&self) -> anyhow::Result<()> {
        let mut warnings = WarningLimiter::default();
        loop {
            let path = self.source.config.get_released_directory().join(POLICY_FILE);
            let problem = run_blocking(move || read_live_problem(&path)).await.unwrap_or_else(|error| {
                warnings.log_warning(error);
                Some("the supervisor's state is unreadable".into())
            });
            self.report.borrow_mut().live_problem = problem.or_else(|| self.source.describe_frozen_sensors());
            tokio::time::sleep(LIVE_PROBLEM_INTERVAL).await;
        }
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
                let record = HealthRecord { recorded_at_ms: Some(get_now_ms()), health };
                let result = run_blocking(move || write_record(&path, &record, PUBLIC_MODE)).await;
                result.unwrap_or_else(|error| warnings.log_warning(error));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::PolicyRecord;

    const FAULT: Option<&str> = Some("wrong_unit");

    /// The release's task, the last run's task, the reported round and finding, and the expected finding.
    type Step<'a> = (Option<&'a str>, &'a str, Option<(u64, Option<&'a str>)>, Option<&'a str>);

    fn create_task_hashes(release: Option<&str>, last_run: &str) -> TaskHashes {
        TaskHashes { release: release.map(Into::into), last_run: Some(last_run.into()) }
    }

    /// Each step starts from the stored findings, as after a restart.
    fn check_findings(stored_finding: Option<&str>, steps: &[Step]) {
        let directory = tempfile::tempdir().unwrap();
        let mut diagnosis = MergeDiagnosis { finding: stored_finding.map(Into::into), ..MergeDiagnosis::default() };
        for (index, &(release, last_run, reported, expected)) in steps.iter().enumerate() {
            let mut schedule = Schedule {
                is_release_new: false,
                diagnosis,
                findings: TaskFindings::read_file(directory.path()).unwrap(),
                refresh_at: Instant::now(),
                derived_at: Instant::now(),
                postponed_since: None,
                failed_fingerprint: None,
            };
            let view = reported.map(|(round, finding)| SiteView {
                diagnosis: finding.map(Into::into),
                diagnosis_round: Some(round),
                ..SiteView::default()
            });
            schedule.update_diagnosis(view.as_ref(), &create_task_hashes(release, last_run));
            assert_eq!(schedule.diagnosis.finding.as_deref(), expected, "step {index}");
            schedule.findings.write_file(directory.path()).unwrap();
            diagnosis = schedule.diagnosis;
        }
    }

    #[test]
    fn fault_of_another_task_ends_with_a_merge_under_that_task_or_the_released_one() {
        for (task, expected) in [("a", None), ("b", None), ("c", FAULT)] {
            let release = Some("a");
            check_findings(
                None,
                &[
                    (release, "a", Some((1, None)), None),
                    (release, "b", Some((2, FAULT)), FAULT),
                    (release, task, Some((3, None)), expected),
                ],
            );
        }
    }

    #[test]
    fn fault_of_the_released_task_ends_only_with_a_merge_under_that_task() {
        let release = Some("a");
        // The first fault is from an agent that stored no findings.
        check_findings(
            FAULT,
            &[
                (release, "b", Some((2, FAULT)), FAULT),
                (release, "b", Some((3, None)), FAULT),
                // This run did not judge the site.
                (release, "a", Some((3, None)), FAULT),
                (release, "a", Some((4, None)), None),
            ],
        );
    }

    #[test]
    fn rollback_restores_the_fault_of_its_task() {
        for second_release in [Some("b"), None] {
            for reported in [Some((2, None)), None] {
                check_findings(
                    None,
                    &[
                        (Some("a"), "a", Some((1, FAULT)), FAULT),
                        (second_release, "b", Some((2, None)), None),
                        (Some("a"), "b", reported, FAULT),
                        (Some("a"), "a", Some((3, None)), None),
                    ],
                );
            }
        }
    }

    #[test]
    fn rollback_during_a_run_of_another_task_keeps_the_fault_of_its_task() {
        let mut findings = TaskFindings::default();
        findings.add_task("a", FAULT.map(Into::into));
        findings.add_task("b", None);
        let schedule = Schedule {
            is_release_new: true,
            diagnosis: MergeDiagnosis::default(),
            findings,
            refresh_at: Instant::now(),
            derived_at: Instant::now(),
            postponed_since: None,
            failed_fingerprint: None,
        };
        let view = SiteView { active_run: Some(2), diagnosis: Some("low_variation".into()), ..SiteView::default() };
        let (diagnosis, _) = schedule.compute_diagnosis(Some(&view), &create_task_hashes(Some("a"), "b"));
        assert_eq!(diagnosis.finding.as_deref(), FAULT);
    }

    #[test]
    fn fault_survives_a_crash_between_the_writes_of_released_and_latest() {
        let create_record = |has_fault: bool| {
            Some(PolicyRecord { diagnosis: has_fault.then(|| "wrong_unit".into()), ..PolicyRecord::default() })
        };
        for (is_held, has_installed_fault, has_latest_fault, expected) in [
            (false, true, false, true),
            (false, false, true, true),
            (false, false, false, false),
            (true, true, false, false),
            (true, false, true, true),
        ] {
            let (installed, latest) = (create_record(has_installed_fault), create_record(has_latest_fault));
            let status = PolicyStatus { is_held, installed, latest, ..PolicyStatus::default() };
            assert_eq!(get_stored_diagnosis(&status).finding.is_some(), expected, "{status:?}");
        }
    }

    #[test]
    fn restored_cluster_ends_a_fault_only_after_another_merge() {
        let diagnosis = Some("reversed_effect".to_owned());
        let mut schedule = Schedule {
            is_release_new: false,
            diagnosis: MergeDiagnosis::default(),
            findings: TaskFindings::default(),
            refresh_at: Instant::now(),
            derived_at: Instant::now(),
            postponed_since: None,
            failed_fingerprint: None,
        };
        for (reported, is_diagnosis_outdated, expected) in
            [(&diagnosis, true, &diagnosis), (&None, true, &diagnosis), (&None, false, &None)]
        {
            let view = SiteView { diagnosis: reported.clone(), is_diagnosis_outdated, ..SiteView::default() };
            schedule.update_diagnosis(Some(&view), &create_task_hashes(Some("a"), "a"));
            assert_eq!(&schedule.diagnosis.finding, expected);
        }
    }

    #[test]
    fn merge_of_other_inputs_adds_a_fault_but_ends_none() {
        let mut schedule = Schedule {
            is_release_new: false,
            diagnosis: MergeDiagnosis::default(),
            findings: TaskFindings::default(),
            refresh_at: Instant::now(),
            derived_at: Instant::now(),
            postponed_since: None,
            failed_fingerprint: None,
        };
        let (opposite, wrong_unit) = (Some("opposite_effect"), Some("wrong_unit"));
        for (task, reported, expected) in [
            ("b", None, None),
            ("c", opposite, opposite),
            ("d", wrong_unit, wrong_unit),
            ("e", opposite, wrong_unit),
            ("f", None, wrong_unit),
        ] {
            let view =
                SiteView { diagnosis: reported.map(Into::into), diagnosis_version: Some(9), ..SiteView::default() };
            schedule.update_diagnosis(Some(&view), &create_task_hashes(Some("a"), task));
            assert_eq!((schedule.diagnosis.finding.as_deref(), schedule.diagnosis.version), (expected, None));
        }
    }

    #[test]
    fn failed_derivation_is_repeated_on_an_unchanged_log() {
        let start = Instant::now();
        let schedule = Schedule {
            is_release_new: false,
            diagnosis: MergeDiagnosis::default(),
            findings: TaskFindings::default(),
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
    fn a_run_or_a_download_that_never_ends_does_not_stop_the_daily_refresh() {
        let start = Instant::now();
        for (is_run_active, first_hour, expected_hour) in [(true, 1, 24), (true, 23, 25), (false, 1, 24)] {
            let mut schedule = Schedule {
                is_release_new: false,
                diagnosis: MergeDiagnosis::default(),
                findings: TaskFindings::default(),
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
