//! Checks the log against the active and the proposed tasks, so that the administrator hears of a problem before the
//! run.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pessimist_protocol::Client;
use pessimist_protocol::wire::SiteView;
use pessimist_site_store::{record_checked_columns, record_task};
use pessimist_task::Task;
use pessimist_types::Hash;
use tokio::sync::watch;

use crate::background::{Problem, run_log_job};
use crate::log_source::LogSource;
use crate::report::Report;

/// The shortest time between two checks of the log.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The delay before a failed check is repeated on unchanged files. An I/O error can end, and the recorded consent can
/// be edited.
pub(super) const FAILURE_RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// The pause after an import, as a multiple of its CPU time. A log that grows all the time then takes at most 1% of a
/// core.
const IDLE_TIME_FACTOR: u32 = 100;

/// Returns the earliest time for the next import, after one that has just ended and used `cpu_time`. Its wall time
/// would multiply a stall of the disk, a pause of the process or a wait for another import.
pub(super) fn compute_next_import_time(cpu_time: Duration) -> Instant {
    Instant::now() + (cpu_time * IDLE_TIME_FACTOR).max(MIN_CHECK_INTERVAL)
}

/// When one task's check is repeated.
struct CheckSchedule {
    task_text: String,
    /// The log's fingerprint at the last check, and at the last call of `is_due`.
    checked_fingerprint: Option<u64>,
    previous_fingerprint: Option<u64>,
    import_due_at: Instant,
    failed_at: Option<Instant>,
}

impl CheckSchedule {
    fn new(task_text: String) -> Self {
        Self {
            task_text,
            checked_fingerprint: None,
            previous_fingerprint: None,
            import_due_at: Instant::now(),
            failed_at: None,
        }
    }

    fn is_due(&mut self, fingerprint: u64, has_problem: bool) -> bool {
        let is_import_due = Instant::now() >= self.import_due_at;
        let has_settled = self.previous_fingerprint.replace(fingerprint) == Some(fingerprint);
        let is_retry_due = self.failed_at.is_some_and(|time| time.elapsed() >= FAILURE_RETRY_INTERVAL);
        let has_changed = self.checked_fingerprint != Some(fingerprint);
        // A correction is confirmed as soon as the files stop changing.
        (is_import_due && (has_changed || is_retry_due)) || (has_problem && has_changed && has_settled)
    }
}

pub(super) async fn run_log_checks(
    client: &Client,
    source: &Arc<LogSource>,
    report: &RefCell<Report>,
    mut views: watch::Receiver<Option<SiteView>>,
) -> anyhow::Result<()> {
    // Keyed by the bundle and by whether it is active, since only that task's check is the site's problem.
    let mut schedules: BTreeMap<(Hash, bool), CheckSchedule> = BTreeMap::new();
    let mut interval = tokio::time::interval(MIN_CHECK_INTERVAL);
    interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        // A run imports the log itself.
        let keys =
            list_task_keys(&*views.wait_for(|view| view.as_ref().is_some_and(|view| view.active_run.is_none())).await?);
        schedules.retain(|key, _| keys.contains(key));
        report.borrow_mut().task_problems.retain(|bundle, _| keys.iter().any(|key| key.0 == *bundle));
        for key @ (bundle, is_active) in keys {
            // The heartbeat reports connection failures.
            if !schedules.contains_key(&key)
                && let Ok(revision) = client.get_task(bundle).await
            {
                schedules.insert(key, CheckSchedule::new(revision.task_text));
            }
            let Some(schedule) = schedules.get_mut(&key) else { continue };
            let has_problem =
                if is_active { report.borrow().log_problem.is_some() } else { schedule.failed_at.is_some() };
            if Instant::now() < schedule.import_due_at && !has_problem {
                continue;
            }
            let fingerprint_source = source.clone();
            let fingerprint = tokio::task::spawn_blocking(move || fingerprint_source.compute_fingerprint()).await?;
            if !schedule.is_due(fingerprint, has_problem) {
                continue;
            }
            let (job_source, task_text) = (source.clone(), schedule.task_text.clone());
            let (result, cpu_time) = run_log_job(move || check_log(&job_source, &task_text, is_active)).await;
            if let Err(Problem { summary, cause, .. }) = &result {
                let subject = if is_active { "in the next run" } else { "for a proposed task" };
                tracing::error!("the log cannot be used {subject}: {summary}: {cause:#}");
            }
            let mut report = report.borrow_mut();
            // A run or an activation that began during the check has a newer result, which must not be replaced.
            let is_current = |view: &SiteView| view.active_run.is_none() && view.active_task == Some(bundle);
            if is_active && views.borrow().as_ref().is_some_and(is_current) {
                report.record_import(result.as_ref().copied(), source.compute_age_days());
            }
            schedule.failed_at = result.is_err().then(Instant::now);
            (schedule.checked_fingerprint, schedule.import_due_at) =
                (Some(fingerprint), compute_next_import_time(cpu_time));
            report.task_problems.insert(bundle, result.err().map(|problem| problem.summary));
        }
    }
}

fn list_task_keys(view: &Option<SiteView>) -> Vec<(Hash, bool)> {
    let list_keys = |view: &SiteView| {
        let proposals = view.proposed_tasks.iter().map(|&bundle| (bundle, false));
        view.active_task.map(|bundle| (bundle, true)).into_iter().chain(proposals).collect()
    };
    view.as_ref().map_or_else(Vec::new, list_keys)
}

/// Returns the transition count. Only the active task gets an analysis, which the next run reuses.
fn check_log(source: &LogSource, task_text: &str, is_active: bool) -> Result<u64, Problem> {
    let task = Task::parse_toml(task_text)
        .map_err(|error| Problem::new("the agent cannot read the task; upgrade it", error))?;
    record_task(&source.config.data_directory, task_text, None);
    let transition_count = if is_active {
        let analysis = source.analyze_log(&task)?;
        analysis.check_upload_size().map(|()| analysis.transition_count)?
    } else {
        source.check_task(&task)?
    };
    record_checked_columns(&source.config, &task).unwrap_or_else(|error| tracing::warn!("{error:#}"));
    Ok(transition_count)
}

#[cfg(test)]
mod tests {
    use rustix::time::ClockId;

    use super::*;
    use crate::background::read_clock;

    const JOB_DURATION: Duration = Duration::from_millis(500);

    async fn measure_import_delay(job: fn()) -> Duration {
        let job = move || {
            job();
            Err::<(), _>(Problem::new("the import failed", std::fmt::Error))
        };
        compute_next_import_time(run_log_job(job).await.1).saturating_duration_since(Instant::now())
    }

    #[tokio::test]
    async fn only_the_cpu_time_of_an_import_delays_the_next() {
        let blocked_delay = measure_import_delay(|| std::thread::sleep(JOB_DURATION)).await;
        assert!(blocked_delay <= MIN_CHECK_INTERVAL, "{blocked_delay:?}");
        let busy_delay = measure_import_delay(|| while read_clock(ClockId::ThreadCPUTime) < JOB_DURATION {}).await;
        assert!(busy_delay > JOB_DURATION * IDLE_TIME_FACTOR / 2, "{busy_delay:?}");
    }
}
