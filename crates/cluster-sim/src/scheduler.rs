//! A single-threaded executor with a virtual clock. Tasks run in an order that depends only on what they do.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures::channel::oneshot;
use futures::executor::{LocalPool, LocalSpawner};
use futures::future::{RemoteHandle, select};
use futures::task::LocalSpawnExt;

/// Dropping a task stops it at its current await, like a crash.
pub type Task = RemoteHandle<()>;

pub struct Scheduler {
    spawner: LocalSpawner,
    now_ms: Cell<u64>,
    timers: RefCell<BTreeMap<u64, Vec<oneshot::Sender<()>>>>,
}

impl Scheduler {
    pub fn new(pool: &LocalPool) -> Self {
        Self { spawner: pool.spawner(), now_ms: Cell::new(0), timers: RefCell::default() }
    }

    pub fn get_now_ms(&self) -> u64 {
        self.now_ms.get()
    }

    pub fn spawn_task(&self, future: impl Future<Output = ()> + 'static) -> Task {
        self.spawner.spawn_local_with_handle(future).expect("the pool outlives its tasks")
    }

    pub fn sleep_for(&self, duration_ms: u64) -> impl Future<Output = ()> + Unpin + use<> {
        let (sender, receiver) = oneshot::channel();
        self.timers.borrow_mut().entry(self.get_now_ms() + duration_ms).or_default().push(sender);
        futures::FutureExt::map(receiver, drop)
    }

    /// Runs every task until it waits, then advances the clock to the next timer.
    pub fn run_step(&self, pool: &mut LocalPool) {
        pool.run_until_stalled();
        let (time_ms, senders) = self.timers.borrow_mut().pop_first().expect("periodic tasks always have a timer");
        self.now_ms.set(time_ms);
        senders.into_iter().for_each(|sender| _ = sender.send(()));
    }
}

/// Wakes its waiters in the order in which they began to wait.
#[derive(Default)]
pub struct Signal(RefCell<Vec<oneshot::Sender<()>>>);

impl Signal {
    pub fn notify_all(&self) {
        self.0.take().into_iter().for_each(|sender| _ = sender.send(()));
    }

    pub async fn wait_with_timeout(&self, scheduler: &Scheduler, timeout_ms: u64) {
        let (sender, receiver) = oneshot::channel();
        self.0.borrow_mut().push(sender);
        select(receiver, scheduler.sleep_for(timeout_ms)).await;
    }
}
