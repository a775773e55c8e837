//! Work on the log. It runs on threads of low priority, so that heartbeats and the plant's own programs go first.

use std::time::Duration;

use anyhow::Context;
use rustix::time::{ClockId, clock_gettime};

use crate::allocator::release_freed_memory;

const NICE_INCREMENT: i32 = 10;
/// On Linux, the unnamed threads that a job starts inherit it.
const THREAD_NAME: &str = "trainer";
/// The unit of the CPU times in /proc.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// Why the site cannot take part. Only `summary` leaves the site, because `cause` may quote the log.
#[derive(Debug)]
pub(crate) struct Problem {
    pub(crate) summary: String,
    pub(crate) cause: anyhow::Error,
    /// Such a problem can end within the round.
    pub(crate) is_storage_error: bool,
}

impl Problem {
    pub(crate) fn new(summary: impl Into<String>, cause: impl Into<anyhow::Error>) -> Self {
        Self { summary: summary.into(), cause: cause.into(), is_storage_error: false }
    }

    pub(crate) fn from_storage_error(cause: anyhow::Error) -> Self {
        Self { is_storage_error: true, ..Self::new(format!("{cause:#}"), cause) }
    }

    pub(crate) fn from_training_error(cause: impl Into<anyhow::Error>) -> Self {
        Self::new("training failed; the agent's output at the site names the cause", cause)
    }
}

/// [`run_in_background`] for a job that imports the log, and that no other job follows at once. Also returns its CPU time.
pub(crate) async fn run_log_job<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> (Result<T, Problem>, Duration) {
    let job_with_cleanup = || {
        let result = job();
        let cpu_time = read_clock(ClockId::ThreadCPUTime);
        release_freed_memory();
        Ok((result, cpu_time))
    };
    run_in_background(job_with_cleanup).await.unwrap_or_else(|problem| (Err(problem), Duration::ZERO))
}

pub(crate) async fn run_in_background<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let thread = std::thread::Builder::new().name(THREAD_NAME.into()).spawn(move || {
        // On Linux this affects only the calling thread.
        rustix::process::nice(NICE_INCREMENT).ok();
        sender.send(job()).ok();
    });
    thread.map_err(Problem::from_training_error)?;
    receiver.await.context("the training thread panicked").map_err(Problem::from_training_error)?
}

/// Returns the CPU time of the jobs that are running. The agent's other threads use some also while a job hangs.
pub(crate) fn measure_background_cpu_time() -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    threads.filter_map(|thread| parse_job_cpu_time(&std::fs::read_to_string(thread.path().join("stat")).ok()?)).sum()
}

/// Returns `utime` plus `stime` of a thread's `stat` (see proc(5)), or `None` if the thread runs no job.
fn parse_job_cpu_time(stat: &str) -> Option<Duration> {
    let (_, fields) = stat.split_once(&format!(" ({THREAD_NAME}) "))?;
    fields.split(' ').skip(11).take(2).map(|tick_count| Some(CLOCK_TICK * tick_count.parse().ok()?)).sum()
}

pub(crate) fn read_clock(id: ClockId) -> Duration {
    Duration::try_from(clock_gettime(id)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_own_job_cpu_time() -> Option<Duration> {
        while read_clock(ClockId::ThreadCPUTime) < 20 * CLOCK_TICK {}
        parse_job_cpu_time(&std::fs::read_to_string("/proc/thread-self/stat").unwrap())
    }

    #[tokio::test]
    async fn only_a_jobs_threads_count_as_background_work() {
        let job = || {
            let child_time = std::thread::spawn(read_own_job_cpu_time).join().unwrap();
            Ok([child_time, read_own_job_cpu_time(), Some(measure_background_cpu_time())])
        };
        for cpu_time in run_in_background(job).await.unwrap() {
            assert!(cpu_time >= Some(10 * CLOCK_TICK), "{cpu_time:?}");
        }
        assert_eq!(tokio::task::spawn_blocking(read_own_job_cpu_time).await.unwrap(), None);
    }
}
