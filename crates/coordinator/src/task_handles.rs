//! Gives each task its own `Coordinator`, with its own driver and repair loops, so that no task waits for another.

use std::collections::HashMap;
use std::sync::Arc;

use pessimist_ledger::{TaskId, TaskQueries};
use tokio::task::{AbortHandle, JoinSet};

use crate::error::Result;
use crate::ledger_reader::wait_for_change;
use crate::state::Coordinator;
use crate::{api, driver, maintenance};

impl Coordinator {
    pub fn select_task(&self, task: TaskId) -> Arc<Self> {
        let mut handles = self.task_handles.lock();
        handles.get(&task).and_then(|handle| handle.upgrade()).unwrap_or_else(|| {
            let handle = Arc::new(Self::for_task(self.node.clone(), task));
            handles.insert(task, Arc::downgrade(&handle));
            handle
        })
    }

    /// Lists the tasks of the local ledger, beginning with the first.
    pub fn list_tasks(&self) -> Result<Vec<Arc<Self>>> {
        let tasks = self.read_ledger(|ledger| ledger.list_task_ids())?;
        Ok(tasks.into_iter().map(|task| self.select_task(task)).collect())
    }
}

fn spawn_task_loops(loops: &mut JoinSet<()>, coordinator: &Arc<Coordinator>) -> Vec<AbortHandle> {
    vec![
        loops.spawn(maintenance::move_old_rounds(coordinator.clone())),
        loops.spawn(maintenance::decide_candidates(coordinator.clone())),
        loops.spawn(api::signal_long_polls(coordinator.clone())),
        loops.spawn(driver::drive_while_leader(coordinator.clone())),
        loops.spawn(maintenance::maintain_own_copies(coordinator.clone())),
        loops.spawn(maintenance::maintain_upload_copies(coordinator.clone())),
    ]
}

/// Runs the loops of each task while it exists. It returns only if one of them has ended by itself.
pub async fn run_task_loops(first: Arc<Coordinator>) {
    let (mut status, mut loops) = (first.consensus.watch_status(), JoinSet::new());
    let mut running = HashMap::from([(TaskId::FIRST, spawn_task_loops(&mut loops, &first))]);
    loop {
        if let Ok(tasks) = first.read_ledger(|ledger| ledger.list_task_ids()) {
            let removed = running.extract_if(|task, _| !tasks.contains(task));
            removed.flat_map(|(_, handles)| handles).for_each(|handle| handle.abort());
            for task in tasks {
                running.entry(task).or_insert_with(|| spawn_task_loops(&mut loops, &first.select_task(task)));
            }
        }
        tokio::select! {
            () = wait_for_change(&mut status) => {}
            Some(outcome) = loops.join_next() => {
                if !outcome.as_ref().is_err_and(|error| error.is_cancelled()) {
                    return tracing::error!(?outcome, "a task's background loop has ended");
                }
            }
        }
    }
}
