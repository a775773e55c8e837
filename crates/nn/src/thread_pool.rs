//! Threads that run many short parallel phases.
//!
//! Unlike rayon's, they do not sleep between phases, and item `i` always runs on thread `i`, whose cache holds its data.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::thread;
use std::time::{Duration, Instant};

/// The time for which a waiting thread spins before it sleeps.
const SPIN_DURATION: Duration = Duration::from_millis(2);

type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

/// The calling thread and its workers, which end when this is dropped.
pub struct ThreadPool {
    workers: Vec<(Sender<Job<'static>>, Receiver<thread::Result<()>>)>,
}

/// Returns `None` if the sender is gone.
fn receive_spinning<T>(receiver: &Receiver<T>) -> Option<T> {
    let start = Instant::now();
    while start.elapsed() < SPIN_DURATION {
        match receiver.try_recv() {
            Err(TryRecvError::Empty) => thread::yield_now(),
            result => return result.ok(),
        }
    }
    receiver.recv().ok()
}

impl ThreadPool {
    pub fn new(thread_count: usize) -> Self {
        let spawn_worker = |_| {
            let ((job_sender, jobs), (result_sender, results)) = (channel::<Job>(), channel());
            thread::spawn(move || {
                while let Some(job) = receive_spinning(&jobs) {
                    result_sender.send(catch_unwind(AssertUnwindSafe(job))).ok();
                }
            });
            (job_sender, results)
        };
        Self { workers: (1..thread_count).map(spawn_worker).collect() }
    }

    /// Calls `function` on each item, of which there is at most one per thread, and waits for all calls.
    pub fn run_phase<T: Send>(&self, items: impl Iterator<Item = T>, function: impl Fn(T) + Sync) {
        let mut items: Vec<T> = items.collect();
        assert!((1..=self.workers.len() + 1).contains(&items.len()), "item count");
        let (own_item, function) = (items.remove(0), &function);
        let workers = &self.workers[..items.len()];
        for ((jobs, _), item) in workers.iter().zip(items) {
            let job: Job = Box::new(move || function(item));
            // SAFETY: this function neither returns nor unwinds until every job has ended or has been dropped.
            jobs.send(unsafe { std::mem::transmute::<Job<'_>, Job<'static>>(job) }).ok();
        }
        let own_result = catch_unwind(AssertUnwindSafe(|| function(own_item)));
        let results: Vec<_> = workers.iter().map(|(_, results)| receive_spinning(results)).collect();
        for result in results.into_iter().chain([Some(own_result)]) {
            result.expect("a worker ends only with its pool").unwrap_or_else(|panic| resume_unwind(panic));
        }
    }
}
