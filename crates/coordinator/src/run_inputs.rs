//! Validates the parameters of a new run, and loads the context and the reference of a stored one.

use std::sync::Arc;

use pessimist_learn::Settings;
use pessimist_ledger::{Queries, RunSpec, TaskQueries, TaskRevision};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::RunParameters;
use pessimist_types::Hash;

use crate::error::{Error, Result};
use crate::run_context::{Reference, RunContext, RunInputs};
use crate::state::Coordinator;

/// Refuses the baselines' merge methods and the ablation switches, which exist only to measure the default method.
///
/// Only new requests are checked, so that stored runs and schedules stay readable.
fn refuse_research_settings(settings: &Settings) -> Result<()> {
    let defaults = Settings::default();
    let research_settings = [
        ("method", settings.method.to_string(), defaults.method.to_string()),
        ("noise_critics", settings.noise_critics.to_string(), defaults.noise_critics.to_string()),
        ("diagnose_effects", settings.diagnose_effects.to_string(), defaults.diagnose_effects.to_string()),
    ];
    match research_settings.into_iter().find(|(_, value, default)| value != default) {
        None => Ok(()),
        Some((key, value, _)) => Err(Error::from_invalid_input(format!(
            "`{key}` = {value} is a research setting, which a cluster refuses; \
             remove `{key}` from the settings, or measure its effect with `pessimist compare`"
        ))),
    }
}

impl Coordinator {
    /// Validates an administrator's parameters. Without a choice of the task, `bundle` is `None`, and the ledger
    /// inserts the task that is active when it applies the command.
    pub async fn create_run_spec(&self, parameters: RunParameters) -> Result<RunSpec> {
        let RunParameters { task, task_text, learner_settings, round_count, timing } = parameters;
        let is_chosen = task.is_some() || task_text.is_some();
        let mut revision = match task {
            Some(name) => self.find_named_task(&name).await?,
            None => self.require_active_task().await?,
        };
        let settings = learner_settings.as_deref().unwrap_or("{}");
        if !self.config.allows_research_settings {
            refuse_research_settings(&Settings::from_json(settings).map_err(Error::from_invalid_input)?)?;
        }
        let text = task_text.unwrap_or_else(|| revision.task_text.clone());
        let spec =
            pessimist_round::create_run_spec(text, settings, round_count, timing).map_err(Error::from_invalid_input)?;
        if spec.task_text != revision.task_text {
            let bundle = self.load_bundle(&revision).await?.replace_text(spec.task_text.clone());
            revision = self.store_task(bundle.map_err(Error::from_invalid_input)?).await?;
        }
        Ok(RunSpec { bundle: is_chosen.then_some(revision.bundle), ..spec })
    }

    /// Returns the revision that is proposed under `name`, or else the active one if it has that name.
    async fn find_named_task(&self, name: &str) -> Result<TaskRevision> {
        let proposals = self.read_ledger(|ledger| ledger.list_proposed_tasks())?;
        let revision = match proposals.into_iter().find(|revision| revision.name == name) {
            Some(revision) => revision,
            None => self.require_active_task().await?,
        };
        if revision.name != name {
            let message =
                format!("the selected task has no revision named {name:?}; the query parameter `task` selects another");
            return Err(Error::from_invalid_input(message));
        }
        Ok(revision)
    }

    pub async fn get_run_context(&self, run: u64) -> Result<Arc<RunContext>> {
        let load_context = async {
            let spec = self.read_ledger(|ledger| ledger.get_run_spec(run))?;
            RunContext::new(spec.ok_or_else(|| Error::from_missing_item(format!("run {run}")))?).map(Arc::new)
        };
        self.run_contexts.get_or_load((self.read_ledger(|ledger| ledger.get_state())?.epoch, run), load_context).await
    }

    pub async fn get_reference(&self, run: u64) -> Result<Arc<Reference>> {
        let revision = match self.get_run_context(run).await?.spec.bundle {
            Some(bundle) => self.get_task_revision(bundle)?,
            // A schedule from before ledger version 5 has started the run, before its task was imported.
            None => self.require_active_task().await?,
        };
        let load_reference = async {
            let (bundle, sandbox) = (Arc::new(self.load_bundle(&revision).await?), self.config.create_sandbox());
            run_blocking(move || Reference::from_bundle(bundle, sandbox).map(Arc::new)).await
        };
        self.references.get_or_load(revision.bundle, load_reference).await
    }

    pub async fn load_run_inputs(&self, run: u64) -> Result<RunInputs> {
        Ok((self.get_run_context(run).await?, self.get_reference(run).await?))
    }

    pub fn get_task_revision(&self, bundle: Hash) -> Result<TaskRevision> {
        let revision = self.read_ledger(|ledger| ledger.get_task_revision(bundle))?;
        revision.ok_or_else(|| Error::from_missing_item(format!("task {bundle}")))
    }
}
