//! Which task a command applies to, and the commands that create and remove one. `task_view.rs` separates their rows.

use pessimist_types::SiteId;

use super::sites::create_site;
use super::{Ledger, Outcome, require};
use crate::records::{SITE_TASKS, TASK_NAME};
use crate::tables::{SITES, STATE};
use crate::{
    Command, CommandError, EPOCH_STRIDE, LedgerState, Order, Queries, ReadStore, Response, Site, Store, StoreResult,
    TaskId, TaskQueries, add_task_to_hints,
};

/// The most tasks in a cluster. Each task has its own background loops on every node, and every site stores the
/// decisions of all.
const MAX_TASK_COUNT: usize = 32;
const MAX_NAME_BYTES: usize = 200;

impl Ledger<'_> {
    /// Writes `state`. The first task's row also holds the cluster-wide fields.
    pub(super) fn save_state(&mut self) -> StoreResult<()> {
        let stored = self.store.get_state()?;
        if self.state == stored {
            return Ok(());
        }
        if self.store.task == TaskId::FIRST {
            return STATE.put_record(self.store, &(), &self.state);
        }
        if self.state.with_cluster_fields(&stored) != stored {
            STATE.put_record(self.store, &(), &self.state.with_cluster_fields(&LedgerState::default()))?;
        }
        if stored.with_cluster_fields(&self.state) != stored {
            let first = self.store.store.get_state()?.with_cluster_fields(&self.state);
            STATE.put_record(self.store.store, &(), &first)?;
        }
        Ok(())
    }

    /// Runs `apply` with the rows and the state of `task`.
    pub(super) fn run_in_task<T>(&mut self, task: TaskId, apply: impl FnOnce(&mut Self) -> Outcome<T>) -> Outcome<T> {
        if task == self.store.task {
            return apply(self);
        }
        self.save_state()?;
        let outer_task = std::mem::replace(&mut self.store.task, task);
        self.state = self.store.get_state()?;
        self.visited_tasks.insert(task);
        let previous_state = self.state.clone();
        let result = apply(self);
        if result.is_ok() {
            self.outdate_requests_on_new_hold(&previous_state)?;
            self.save_state()?;
        }
        self.store.task = outer_task;
        self.state = self.store.get_state()?;
        result
    }

    pub(super) fn run_in_each_task(&mut self, mut apply: impl FnMut(&mut Self) -> Outcome<()>) -> Outcome<()> {
        self.store.list_task_ids()?.into_iter().try_for_each(|task| self.run_in_task(task, &mut apply))
    }

    pub(super) fn run_in_site_task<T>(
        &mut self,
        site: &SiteId,
        apply: impl FnOnce(&mut Self) -> Outcome<T>,
    ) -> Outcome<T> {
        self.run_in_task(self.store.get_site_task(site)?, apply)
    }

    pub(super) fn apply_task_scoped(&mut self, task: TaskId, command: Command) -> Outcome<Response> {
        require!(self.store.has_task(task)?, Outdated, "the task no longer exists");
        self.run_in_task(task, |ledger| ledger.dispatch_command(command))
    }

    /// Makes the commands that a stored text advises apply to the current task.
    pub(super) fn qualify_hints(&self, text: String) -> StoreResult<String> {
        if !self.has_version_6_rules() || self.store.list_task_ids()?.len() == 1 {
            return Ok(text);
        }
        Ok(add_task_to_hints(&text, &self.store.get_task_name()?))
    }

    /// Does nothing if a task has that name.
    pub(super) fn create_task(&mut self, name: String) -> Outcome<()> {
        let is_valid = (1..=MAX_NAME_BYTES).contains(&name.len());
        require!(is_valid, InvalidArgument, "a task's name must have 1 to {MAX_NAME_BYTES} bytes");
        let task = self.store.find_task(&name)?.unwrap_or(TaskId::from_name(&name));
        if task == TaskId::FIRST {
            return Ok(());
        }
        let is_new = !self.store.has_task(task)?;
        let has_capacity = !is_new || self.store.list_task_ids()?.len() < MAX_TASK_COUNT;
        require!(has_capacity, InvalidArgument, "the cluster has {MAX_TASK_COUNT} tasks, which is the limit");
        // A recovery that skipped numbers may have lost a task of this name, whose sites have seen the lower ones.
        let skipped_epoch = self.store.store.get_state()?.last_release / EPOCH_STRIDE;
        self.run_in_task(task, |ledger| {
            if is_new {
                ledger.state.skip_numbers(skipped_epoch);
            }
            Ok(TASK_NAME.put_record(ledger.store, &(), &name)?)
        })
    }

    /// Deletes a further task that has never had a run or an enrolled site, such as one with a mistyped name.
    pub(super) fn remove_task(&mut self, name: &str) -> Outcome<()> {
        let Some(task) = self.store.find_task(name)? else { return Ok(()) };
        require!(task != TaskId::FIRST, InvalidArgument, "task {name:?} is the first, which cannot be removed");
        require!(self.store.task == TaskId::FIRST, InvalidArgument, "the removal of a task applies to the cluster");
        let view = self.store.select_task(task);
        let sites = SITES.list_all(&view)?;
        let has_history = view.get_state()?.last_run > 0 || sites.iter().any(Site::has_enrolled);
        require!(!has_history, InvalidArgument, "task {name:?} has runs or enrolled sites, whose history is kept");
        sites.iter().try_for_each(|site| SITE_TASKS.delete_record(self.store, &site.id))?;
        let (start, end) = (task.prepend_id(&[]), task.compute_end_key());
        for (key, _) in self.store.scan_range(&start, &end, Order::Ascending, usize::MAX)? {
            self.store.delete_key(&key)?;
        }
        Ok(())
    }

    /// Makes `site` a name of the current task. A site of another task can move only until it has enrolled.
    pub(super) fn claim_site(&mut self, site: &SiteId) -> Outcome<()> {
        let owner = self.store.get_site_task(site)?;
        if owner == self.store.task {
            return Ok(());
        }
        self.check_site_claim(site)?;
        self.run_in_task(owner, |ledger| {
            // The site loses its tags.
            ledger.record_pilots(&[create_site(site.clone())])?;
            Ok(SITES.delete_record(ledger.store, site)?)
        })?;
        Ok(SITE_TASKS.put_record(self.store, site, &self.store.get_task_id())?)
    }

    pub(super) fn can_claim_site(&self, task: TaskId, site: &SiteId) -> Outcome<bool> {
        let owner = self.store.select_task(self.store.get_site_task(site)?);
        Ok(owner.task == task || !owner.get_site(site)?.is_some_and(|known| known.has_enrolled()))
    }

    pub(super) fn check_site_claim(&self, site: &SiteId) -> Outcome<()> {
        if !self.can_claim_site(self.store.task, site)? {
            let name = self.store.select_task(self.store.get_site_task(site)?).get_task_name()?;
            let message = format!("site {site} belongs to task {name:?}; each task of a plant needs its own site name");
            return Err(CommandError::InvalidArgument(message).into());
        }
        Ok(())
    }
}
