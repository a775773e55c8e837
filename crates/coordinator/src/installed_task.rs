//! The task that the nodes' administrators installed. A node that was rebuilt or left out can have an outdated one.

use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use pessimist_ledger::Queries;
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{ErrorCode, MAX_PAGE_SIZE};
use pessimist_task::{Reference, Task, read_text_file};
use rustix::io::Errno;

use crate::error::{Error, Result};
use crate::state::Coordinator;

/// An operator's request waits for the replicas' tasks, and a majority of them is enough.
const TASK_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the text of this node's task.toml.
pub fn read_installed_task(task_directory: &Path) -> Result<String> {
    let path = task_directory.join("task.toml");
    read_text_file(&path).map_err(|error| {
        let code = match Errno::from_io_error(&error) {
            Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::IO) => ErrorCode::Unavailable,
            _ => ErrorCode::InvalidRequest,
        };
        Error::new(code, format!("cannot read {}: {error}", path.display()))
    })
}

/// Returns what a run's policy and scores depend on, or `None` for an invalid task.
pub fn identify_task(text: &str) -> Option<(String, Reference)> {
    Task::parse_toml(text).ok().map(|task| (task.compute_hash(), task.reference))
}

impl Coordinator {
    pub async fn read_own_task(&self) -> Result<String> {
        let task_directory = self.config.task_directory.clone();
        self.use_task_directory(run_blocking(move || read_installed_task(&task_directory))).await
    }

    /// Returns the text of the task on which this node and the reachable replicas agree. If they differ and each of
    /// their tasks has been run, the one that ran last is current.
    pub async fn find_installed_task(&self) -> Result<String> {
        let own_text = self.read_own_task().await?;
        let Some(own_identity) = identify_task(&own_text) else { return Ok(own_text) };
        let mut tasks = vec![(self.config.name.clone(), own_identity, own_text)];
        for (name, text) in self.fetch_installed_tasks().await? {
            tasks.extend(identify_task(&text).map(|identity| (name, identity, text)));
        }
        if tasks.iter().all(|task| task.1 == tasks[0].1) {
            return Ok(tasks.swap_remove(0).2);
        }
        let history = self.list_run_tasks()?;
        let find_age = |identity| history.iter().position(|other| other.as_ref() == Some(identity));
        // A task that has never run sorts first.
        let (_, newest, text) = tasks.iter().min_by_key(|task| find_age(&task.1)).expect("it has this node's task");
        let list_names = |is_newest: bool| {
            let names = tasks.iter().filter(|task| (task.1 == *newest) == is_newest).map(|task| task.0.as_str());
            names.collect::<Vec<_>>().join(", ")
        };
        if find_age(newest).is_none() {
            return Err(Error::from_invalid_input(format!(
                "task.toml on {} differs from that on {}; install the same task on every node",
                list_names(true),
                list_names(false)
            )));
        }
        tracing::warn!(nodes = list_names(false), "task.toml is outdated on these nodes");
        Ok(text.clone())
    }

    /// Lets a started run continue with the reference command that has replaced its own on every reachable replica, as
    /// it does with an edited script. Returns whether the command has changed.
    pub async fn adopt_installed_command(&self, run: u64) -> Result<bool> {
        let is_started = self.read_ledger(|ledger| ledger.get_run(run))?.is_some_and(|run| run.baselines.is_some());
        let (true, Ok(context)) = (is_started, self.get_run_context(run).await) else { return Ok(false) };
        let Ok(text) = self.read_own_task().await else { return Ok(false) };
        let Ok(task) = Task::parse_toml(&text) else { return Ok(false) };
        let command = &task.reference.command;
        // A command that has been run marks an outdated node, and is not an update.
        let is_update = task.compute_hash() == context.task.compute_hash()
            && command.is_some()
            && context.task.reference.command.is_some()
            && self.list_run_tasks()?.iter().flatten().all(|(_, reference)| reference.command != *command);
        let identity = identify_task(&text);
        Ok(is_update
            && self.fetch_installed_tasks().await?.iter().all(|(_, text)| identify_task(text) == identity)
            && context.replace_command(task).await)
    }

    /// Applies `identify_task` to the runs, newest first.
    fn list_run_tasks(&self) -> Result<Vec<Option<(String, Reference)>>> {
        self.read_ledger(|ledger| {
            let runs = ledger.list_runs(None, MAX_PAGE_SIZE)?.into_iter();
            runs.map(|run| Ok(ledger.get_run_spec(run.run)?.and_then(|spec| identify_task(&spec.task_text)))).collect()
        })
    }

    /// Returns the name and the text of each other replica that has a task. With this node, a majority must answer.
    async fn fetch_installed_tasks(&self) -> Result<Vec<(String, String)>> {
        let voters = self.consensus.get_status().get_voters();
        let timeout = self.consensus.scale_timeout(TASK_TIMEOUT);
        let requests = voters.iter().map(async |voter| {
            let peer = self.peers.get_member_peer(voter);
            if self.is_own_peer(&peer) {
                return Some(None);
            }
            tokio::select! {
                biased;
                result = peer.fetch_installed_task(timeout) => result.ok().map(|text| Some((peer.name.clone(), text?))),
                () = self.wait_until_silent(&peer) => None,
            }
        });
        let replies: Vec<_> = join_all(requests).await.into_iter().flatten().collect();
        if replies.len() <= voters.len() / 2 {
            return Err(Error::new(ErrorCode::Unavailable, "cannot compare task.toml with a majority of the replicas"));
        }
        Ok(replies.into_iter().flatten().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fault_of_the_node_is_retryable() {
        let directory = tempfile::tempdir().unwrap();
        let get_code = || read_installed_task(directory.path()).unwrap_err().get_code();
        assert_eq!(get_code(), ErrorCode::InvalidRequest);
        // Address 0 is unmapped, so the read fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", directory.path().join("task.toml")).unwrap();
        assert_eq!(get_code(), ErrorCode::Unavailable);
    }
}
