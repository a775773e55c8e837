//! Checks the log against the next run's task, so that the operator hears of a problem before the night.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pessimist_protocol::Client;
use pessimist_protocol::wire::SiteView;
use pessimist_task::Task;
use tokio::sync::watch;

use crate::background::{Problem, run_log_job};
use crate::known_tasks::record_task;
use crate::log_source::LogSource;
use crate::report::Report;

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const TASK_INTERVAL: Duration = Duration::from_secs(60);
/// A failure can end without a change of the log's files, as after an I/O error or an edit of the recorded consent.
pub(super) const FAILURE_RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// A log that grows all the time is imported with at most 1% of a core.
const IDLE_TIME_FACTOR: u32 = 100;

/// Returns the earliest time for the next import, after one that has just ended and used `cpu_time`. Its wall time
/// would multiply a stall of the disk, a pause of the process or a wait for another import.
pub(super) fn compute_next_import_time(cpu_time: Duration) -> Instant {
    Instant::now() + (cpu_time * IDLE_TIME_FACTOR).max(MIN_CHECK_INTERVAL)
}

pub(super) async fn run_log_checks(
    client: &Client,
    source: &Arc<LogSource>,
    report: &RefCell<Report>,
    mut views: watch::Receiver<Option<SiteView>>,
) -> anyhow::Result<()> {
    let (mut task_text, mut task_due_at) = (None, Instant::now());
    let (mut checked_inputs, mut previous_inputs, mut import_due_at) = (None, None, Instant::now());
    let mut failed_at: Option<Instant> = None;
    let mut interval = tokio::time::interval(MIN_CHECK_INTERVAL);
    interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        // A run imports the log itself.
        views.wait_for(|view| view.as_ref().is_some_and(|view| view.active_run.is_none())).await?;
        if Instant::now() >= task_due_at {
            // The heartbeat reports connection failures, and the operator's commands an invalid task.
            task_text = client.get_next_task().await.ok().or(task_text);
            task_due_at = Instant::now() + TASK_INTERVAL;
        }
        let (is_import_due, has_problem) = (Instant::now() >= import_due_at, report.borrow().log_problem.is_some());
        let Some(task_text) = task_text.clone().filter(|_| is_import_due || has_problem) else { continue };
        let fingerprint_source = source.clone();
        let fingerprint = tokio::task::spawn_blocking(move || fingerprint_source.compute_fingerprint()).await?;
        let inputs = Some((task_text.clone(), fingerprint));
        let has_settled = std::mem::replace(&mut previous_inputs, inputs.clone()) == inputs;
        let is_retry_due = is_import_due && failed_at.is_some_and(|time| time.elapsed() >= FAILURE_RETRY_INTERVAL);
        // A correction is confirmed as soon as the files stop changing.
        if !is_retry_due && (inputs == checked_inputs || !(is_import_due || has_settled)) {
            continue;
        }
        let source = source.clone();
        let (result, cpu_time) = run_log_job(move || {
            let task = Task::parse_toml(&task_text)
                .map_err(|error| Problem::new("the agent cannot read the next run's task; upgrade it", error))?;
            record_task(&source.config.data_directory, &task_text, None);
            let analysis = source.analyze_log(&task)?;
            analysis.check_upload_size().map(|()| analysis.transition_count)
        })
        .await;
        if let Err(problem) = &result {
            tracing::error!("the log cannot be used in the next run: {}: {:#}", problem.summary, problem.cause);
        }
        report.borrow_mut().record_import(result.as_ref().copied());
        failed_at = result.is_err().then(Instant::now);
        (checked_inputs, import_due_at) = (inputs, compute_next_import_time(cpu_time));
    }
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
