//! Work on the log. It runs on threads of low priority, so that heartbeats and the plant's own programs go first.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::allocator::release_freed_memory;

/// Lowers the scheduling priority of the threads that work on the log.
const NICE_INCREMENT: i32 = 10;
const THREAD_NAME: &str = "trainer";
/// The unit of the CPU times in /proc.
const CLOCK_TICK: Duration = Duration::from_millis(10);
/// A job that has been blocked for this long, as on a network share that does not respond, returns its permit.
const BLOCKED_JOB_TIMEOUT: Duration = Duration::from_secs(2);

thread_local! {
    static CONTEXT: RefCell<Arc<SiteContext>> = RefCell::default();
}

/// What the threads of one site share.
#[derive(Default)]
pub(crate) struct SiteContext {
    /// `None` in a process with one site.
    hosting: Option<Hosting>,
    jobs: Mutex<Vec<Weak<Job>>>,
}

pub(crate) struct Hosting {
    pub(crate) label: String,
    /// Bounds the CPU-bound jobs of all sites in the process.
    pub(crate) permits: Arc<Semaphore>,
}

/// It exists from the request for a permit until its thread has ended.
struct Job {
    created_at: Instant,
    permit: Mutex<Option<OwnedSemaphorePermit>>,
    /// The thread's `stat` in /proc, which is set when the thread starts.
    stat_file: OnceLock<Option<File>>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl SiteContext {
    pub(crate) fn new(hosting: Hosting) -> Self {
        Self { hosting: Some(hosting), jobs: Mutex::default() }
    }

    /// Assigns the calling thread to this site.
    pub(crate) fn enter_thread(self: &Arc<Self>) {
        CONTEXT.set(self.clone());
    }

    fn list_jobs(&self) -> Vec<Arc<Job>> {
        lock_mutex(&self.jobs).iter().filter_map(Weak::upgrade).collect()
    }

    pub(crate) fn has_jobs(&self) -> bool {
        !self.list_jobs().is_empty()
    }

    fn add_job(&self) -> Arc<Job> {
        let job = Arc::new(Job { created_at: Instant::now(), permit: Mutex::default(), stat_file: OnceLock::new() });
        let mut jobs = lock_mutex(&self.jobs);
        jobs.retain(|job| job.strong_count() > 0);
        jobs.push(Arc::downgrade(&job));
        job
    }
}

impl Job {
    /// Returns whether the thread is runnable, and its `utime` plus `stime` (see proc(5)).
    fn read_thread_state(&self) -> Option<(bool, Duration)> {
        let mut buffer = [0; 512];
        let length = self.stat_file.get()?.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let (_, fields) = str::from_utf8(&buffer[..length]).ok()?.rsplit_once(") ")?;
        let times = fields.split(' ').skip(11).take(2).map(|tick_count| Some(CLOCK_TICK * tick_count.parse().ok()?));
        Some((fields.starts_with('R'), times.sum::<Option<_>>()?))
    }
}

/// Returns the label of the site that the calling thread works for, in a process with several.
pub fn get_hosted_site_label() -> Option<String> {
    CONTEXT.try_with(|context| Some(context.borrow().hosting.as_ref()?.label.clone())).ok()?
}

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

/// [`run_cpu_job`] for a job that imports the log, and that no other job follows at once. Also returns its CPU time.
pub(crate) async fn run_log_job<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> (Result<T, Problem>, Duration) {
    let job_with_cleanup = || {
        let result = job();
        let cpu_time = read_clock(ClockId::ThreadCPUTime);
        release_freed_memory();
        Ok((result, cpu_time))
    };
    run_cpu_job(job_with_cleanup).await.unwrap_or_else(|problem| (Err(problem), Duration::ZERO))
}

/// [`run_in_background`] for a job that computes. In a process with several sites, it first waits for a permit.
pub(crate) async fn run_cpu_job<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let context = CONTEXT.with_borrow(Arc::clone);
    let job = context.add_job();
    if let Some(hosting) = &context.hosting {
        let permit = hosting.permits.clone().acquire_owned().await.ok();
        *lock_mutex(&job.permit) = permit;
        tokio::spawn(release_permit_if_blocked(Arc::downgrade(&job)));
    }
    run_job(context, job, operation).await
}

async fn release_permit_if_blocked(job: Weak<Job>) {
    let mut previous_state = None;
    loop {
        tokio::time::sleep(BLOCKED_JOB_TIMEOUT).await;
        let Some(job) = job.upgrade() else { return };
        let state = job.read_thread_state();
        if std::mem::replace(&mut previous_state, state) == state && matches!(state, Some((false, _))) {
            return drop(lock_mutex(&job.permit).take());
        }
    }
}

pub(crate) async fn run_in_background<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let context = CONTEXT.with_borrow(Arc::clone);
    let job = context.add_job();
    run_job(context, job, operation).await
}

async fn run_job<T: Send + 'static>(
    context: Arc<SiteContext>,
    job: Arc<Job>,
    operation: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let thread = std::thread::Builder::new().name(THREAD_NAME.into()).spawn(move || {
        context.enter_thread();
        job.stat_file.get_or_init(|| File::open("/proc/thread-self/stat").ok());
        // On Linux this affects only the calling thread.
        rustix::process::nice(NICE_INCREMENT).ok();
        sender.send(operation()).ok();
    });
    thread.map_err(Problem::from_training_error)?;
    receiver.await.context("the training thread panicked").map_err(Problem::from_training_error)?
}

/// Returns the CPU time of the site's running jobs. The agent's other threads use some also while a job hangs. The wait
/// for a permit counts as CPU time, since it is no hang.
pub(crate) fn measure_background_cpu_time() -> Duration {
    let measure_job = |job: &Arc<Job>| match job.stat_file.get() {
        Some(_) => job.read_thread_state().unwrap_or_default().1,
        None => job.created_at.elapsed(),
    };
    CONTEXT.with_borrow(|context| context.list_jobs().iter().map(measure_job).sum())
}

pub(crate) fn read_clock(id: ClockId) -> Duration {
    Duration::try_from(clock_gettime(id)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn use_cpu() {
        while read_clock(ClockId::ThreadCPUTime) < 20 * CLOCK_TICK {}
    }

    fn enter_hosted_site(permit_count: usize) {
        let hosting = Hosting { label: "north".into(), permits: Arc::new(Semaphore::new(permit_count)) };
        Arc::new(SiteContext::new(hosting)).enter_thread();
    }

    #[tokio::test]
    async fn only_a_sites_own_jobs_count_as_its_background_work() {
        use_cpu();
        assert_eq!(measure_background_cpu_time(), Duration::ZERO);
        let job = || {
            use_cpu();
            Ok([measure_background_cpu_time(), std::thread::spawn(measure_background_cpu_time).join().unwrap()])
        };
        let [own_time, other_site_time] = run_in_background(job).await.unwrap();
        assert!(own_time >= 10 * CLOCK_TICK, "{own_time:?}");
        assert_eq!(other_site_time, Duration::ZERO);
    }

    #[tokio::test]
    async fn agents_other_threads_do_not_count_while_a_job_is_blocked() {
        let ((start_sender, start), (sender, receiver)) = (tokio::sync::oneshot::channel(), std::sync::mpsc::channel());
        let blocked_job = run_in_background(move || Ok((start_sender.send(()), receiver.recv())));
        let measure_time = async {
            start.await.unwrap();
            use_cpu();
            tokio::task::spawn_blocking(use_cpu).await.unwrap();
            let cpu_time = measure_background_cpu_time();
            sender.send(()).unwrap();
            cpu_time
        };
        let (_, cpu_time) = futures::join!(blocked_job, measure_time);
        assert!(cpu_time < 10 * CLOCK_TICK, "{cpu_time:?}");
    }

    #[tokio::test]
    async fn hosted_jobs_that_compute_never_exceed_the_permits() {
        enter_hosted_site(2);
        let running_jobs = Arc::new(());
        let run_counted_job = |_| {
            let running_jobs = Arc::downgrade(&running_jobs);
            run_cpu_job(move || {
                let _entry = running_jobs.upgrade();
                use_cpu();
                Ok(running_jobs.strong_count() - 1)
            })
        };
        let counts = futures::future::try_join_all((0..6).map(run_counted_job)).await.unwrap();
        assert!(counts.iter().all(|&count| count <= 2), "{counts:?}");
    }

    #[tokio::test]
    async fn blocked_job_returns_its_permit() {
        enter_hosted_site(1);
        let (sender, receiver) = std::sync::mpsc::channel();
        let blocked_job = run_cpu_job(move || Ok(receiver.recv_timeout(Duration::from_secs(120))));
        let (result, _) = futures::join!(blocked_job, run_cpu_job(move || Ok(sender.send(()))));
        assert_eq!(result.unwrap(), Ok(()));
    }
}
