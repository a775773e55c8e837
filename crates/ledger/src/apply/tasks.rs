//! The rules for tasks. Runs and the schedule use the active one, which only an administrator or a release replaces.

use pessimist_types::Hash;

use super::{Ledger, Outcome, require};
use crate::queries::get_existing_version;
use crate::records::{ACTIVE_TASK, PROPOSED_TASKS, TASK_REVISIONS};
use crate::tables::SCHEDULE;
use crate::{
    BlobKind, CommandError, Queries, Response, RunSpec, StagingQueries, Subject, TaskActivation, TaskCommand, TaskId,
    TaskQueries, TaskRevision,
};

/// The most proposals that wait at a time. Every site checks each proposal, and reports on it in its heartbeats.
const MAX_PROPOSAL_COUNT: usize = 8;

impl Ledger<'_> {
    pub(super) fn apply_task_command(&mut self, command: TaskCommand) -> Outcome<Response> {
        if self.state.restore.is_some() {
            return Err(CommandError::Restoring.into());
        }
        match command {
            TaskCommand::Store { revision, archive } => {
                require!(
                    archive.hash == revision.bundle,
                    InvalidArgument,
                    "the archive's hash is not that of the bundle"
                );
                let (text_bytes, limit) = (revision.task_text.len(), RunSpec::MAX_TEXT_BYTES);
                require!(
                    text_bytes <= limit,
                    InvalidArgument,
                    "the task has {text_bytes} bytes, but the limit is {limit}"
                );
                // Like a model, an archive is live forever.
                self.check_copies(BlobKind::Model, &archive)?;
                self.save_blob(BlobKind::Model, archive)?;
                if self.store.get_task_revision(revision.bundle)?.is_none() {
                    TASK_REVISIONS.put_record(self.store, &revision.bundle, &revision)?;
                }
            }
            TaskCommand::Create { name } => self.create_task(name)?,
            TaskCommand::Remove { name } => self.remove_task(&name)?,
            TaskCommand::Propose { bundle } => self.propose_task(bundle)?,
            TaskCommand::Discard { bundle } => self.remove_proposal(&self.load_task(bundle)?)?,
            TaskCommand::Import { .. } if self.store.get_task_activation()?.is_some() => {}
            TaskCommand::Activate { bundle } | TaskCommand::Import { bundle } => self.activate_task(bundle)?,
        }
        Ok(Response::Done)
    }

    fn load_task(&self, bundle: Hash) -> Outcome<TaskRevision> {
        let revision = self.store.get_task_revision(bundle)?;
        Ok(revision.ok_or_else(|| CommandError::InvalidArgument(format!("task {bundle} has not been proposed")))?)
    }

    /// A proposal of the active revision only removes the earlier one of that name.
    fn propose_task(&mut self, bundle: Hash) -> Outcome<()> {
        let name = self.load_task(bundle)?.name;
        if let Some(cause) = self.find_foreign_name(&name)? {
            return Err(CommandError::InvalidArgument(cause).into());
        }
        if self.store.get_task_activation()?.is_some_and(|active| active.bundle == bundle) {
            return Ok(PROPOSED_TASKS.delete_record(self.store, &name)?);
        }
        require!(
            PROPOSED_TASKS.get_record(self.store, &name)?.is_some()
                || self.store.list_proposed_bundles()?.len() < MAX_PROPOSAL_COUNT,
            InvalidArgument,
            "{MAX_PROPOSAL_COUNT} tasks are proposed; remove one with `pessimist tasks discard`"
        );
        Ok(PROPOSED_TASKS.put_record(self.store, &name, &bundle)?)
    }

    fn remove_proposal(&mut self, revision: &TaskRevision) -> Outcome<()> {
        if PROPOSED_TASKS.get_record(self.store, &revision.name)? == Some(revision.bundle) {
            PROPOSED_TASKS.delete_record(self.store, &revision.name)?;
        }
        Ok(())
    }

    pub(super) fn activate_task(&mut self, bundle: Hash) -> Outcome<()> {
        if let Some(cause) = self.find_name_conflict(&self.load_task(bundle)?)? {
            return Err(CommandError::InvalidArgument(cause).into());
        }
        self.save_activation(TaskActivation { bundle, last_run: self.state.last_run, released_run: 0, chosen_run: 0 })
    }

    fn save_activation(&mut self, activation: TaskActivation) -> Outcome<()> {
        let revision = self.load_task(activation.bundle)?;
        self.remove_proposal(&revision)?;
        if let Some(mut schedule) = self.store.get_schedule()? {
            schedule.spec.set_task(revision);
            SCHEDULE.put_record(self.store, &(), &schedule)?;
        }
        Ok(ACTIVE_TASK.put_record(self.store, &(), &activation)?)
    }

    /// Only the first task can change its name, and only to one that no other has.
    fn find_foreign_name(&self, name: &str) -> Outcome<Option<String>> {
        let is_foreign = self.store.find_task(name)?.unwrap_or(TaskId::FIRST) != self.store.task;
        let own_name = self.store.get_task_name()?;
        Ok(is_foreign
            .then(|| format!("the task file has the name {name:?}, so it is no revision of task {own_name:?}")))
    }

    /// A task has one release, so that of a revision with another name would take the plants' policy from them.
    fn find_name_conflict(&self, revision: &TaskRevision) -> Outcome<Option<String>> {
        if let Some(cause) = self.find_foreign_name(&revision.name)? {
            return Ok(Some(cause));
        }
        let candidate = self.store.get_candidate()?.filter(|_| self.has_version_6_rules());
        let Some(release) = candidate.or(self.store.get_release()?) else { return Ok(None) };
        let bundle = self.find_version_bundle(release.version)?.map(|(bundle, _)| bundle);
        let released =
            bundle.map_or_else(|| self.store.get_active_task(), |hash| self.store.get_task_revision(hash))?;
        Ok(released.map(|released| released.name).filter(|name| *name != revision.name).map(|name| {
            format!(
                "the plants use a policy of task {name:?}, which one of task {:?} would replace; keep the name to change \
                 that task, add a second task with `pessimist tasks propose`, or first run `pessimist releases withdraw`",
                revision.name
            )
        }))
    }

    /// Returns the bundle and the number of the run that published `version`.
    fn find_version_bundle(&self, version: u64) -> Outcome<Option<(Hash, u64)>> {
        let manifest = get_existing_version(self.store, version)?.manifest;
        let spec = self.store.get_run_spec(manifest.run)?.filter(|spec| spec.task_hash == manifest.task_hash);
        Ok(spec.and_then(|spec| spec.bundle).map(|bundle| (bundle, manifest.run)))
    }

    /// Gives `spec` the task of the bundle that it names, or else the active one. Returns why that task must not run.
    pub(super) fn resolve_task(&self, spec: &mut RunSpec) -> Outcome<Option<String>> {
        let bundle = spec.bundle.or(self.store.get_task_activation()?.map(|active| active.bundle));
        let Some(revision) = bundle.map(|bundle| self.load_task(bundle)).transpose()? else { return Ok(None) };
        let conflict = self.find_name_conflict(&revision)?;
        spec.set_task(revision);
        Ok(conflict)
    }

    /// Before ledger version 6, an activation did not record its release. The last one of that task stands in for it.
    pub(super) fn migrate_activation(&mut self) -> Outcome<()> {
        let Some(active) = self.store.get_task_activation()? else { return Ok(()) };
        let mut released_run = 0;
        for release in self.store.list_releases(None, usize::MAX)? {
            if !release.is_reversal()
                && self.store.get_version(release.version)?.is_some()
                && let Some((bundle, run)) = self.find_version_bundle(release.version)?
                && bundle == active.bundle
            {
                released_run = released_run.max(run);
            }
        }
        if released_run > 0 {
            ACTIVE_TASK.put_record(self.store, &(), &TaskActivation { released_run, ..active })?;
        }
        Ok(())
    }

    /// Records that an administrator has chosen `bundle` for the next run. The run's spec cannot show that if `bundle`
    /// is the active task.
    pub(super) fn record_task_choice(&mut self, bundle: Hash) -> Outcome<()> {
        let active = self.store.get_task_activation()?;
        if let Some(active) = active.filter(|active| active.bundle == bundle && self.has_version_6_rules()) {
            let chosen_run = self.state.last_run + 1;
            ACTIVE_TASK.put_record(self.store, &(), &TaskActivation { chosen_run, ..active })?;
        }
        Ok(())
    }

    /// Activates the task of a version that is being released, so that the next run continues it. An administrator's
    /// choice since the start of that version's run stays, as does the task that a later run's release has activated.
    pub(super) fn activate_released_task(&mut self, version: u64) -> Outcome<()> {
        let Some((bundle, run)) = self.find_version_bundle(version)? else { return Ok(()) };
        let active = self.store.get_task_activation()?;
        if let Some(active) = active.filter(|active| active.bundle == bundle) {
            if active.chosen_run == run && active.released_run < run {
                ACTIVE_TASK.put_record(self.store, &(), &TaskActivation { released_run: run, ..active })?;
            }
        } else if active.is_none_or(|active| active.last_run.max(active.released_run) < run) {
            let released_run = if self.has_version_6_rules() { run } else { 0 };
            self.save_activation(TaskActivation {
                bundle,
                last_run: active.map_or(0, |active| active.last_run),
                released_run,
                chosen_run: 0,
            })?;
            self.outdate_requests(&Subject::Task)?;
        }
        Ok(())
    }
}
