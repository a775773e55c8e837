//! A run's parsed task and settings, and the reference log and check that this node loads from its bundle.

use std::sync::Arc;

use pessimist_learn::Settings;
use pessimist_ledger::{Queries, RunSpec, TaskQueries, TaskRevision};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{ErrorCode, RunParameters};
use pessimist_reference_check::{ReferenceCheck, Sandbox, TaskBundle};
use pessimist_round::UploadLayout;
use pessimist_task::{Log, Task};
use pessimist_types::Hash;

use crate::error::{Error, Result};
use crate::state::Coordinator;

pub struct RunContext {
    pub spec: RunSpec,
    pub task: Task,
    pub settings: Settings,
    pub layout: UploadLayout,
}

pub struct Reference {
    pub log: Option<Log>,
    /// Nodes build the same evaluation states only if their digests are equal.
    pub digest: Hash,
    pub check: ReferenceCheck,
}

impl RunContext {
    fn new(spec: RunSpec) -> Result<Self> {
        let task = Task::parse_toml(&spec.task_text)
            .map_err(|error| Error::from_invalid_input(format!("invalid task file: {error}")))?;
        // Sites still read the description of a run of learner version 1, when they install its release.
        let settings = Settings::from_json(&spec.learner_settings)
            .or_else(|_| Settings::from_json(&Settings::migrate_version_1(&spec.learner_settings)?))
            .map_err(Error::from_invalid_input)?;
        Ok(Self { layout: UploadLayout::new(&task, &settings), spec, task, settings })
    }

    pub fn get_max_upload_bytes(&self) -> u64 {
        self.layout.get_max_byte_count() as u64
    }
}

impl Reference {
    /// Blocks while it imports the log.
    pub fn from_bundle(bundle: Arc<TaskBundle>, sandbox: Sandbox) -> Result<Self> {
        let mut log = None;
        if bundle.get_task().reference.log.is_some() {
            let directory = sandbox.copy_bundle(&bundle).map_err(|error| {
                Error::new(ErrorCode::Unavailable, format!("cannot write the reference log: {error:#}"))
            })?;
            log = bundle.import_log(&directory.get_task_path()).map_err(Error::from_invalid_input)?;
        }
        let check = ReferenceCheck::from_bundle(bundle, sandbox)
            .map_err(|error| Error::from_invalid_input(error.context("invalid reference check")))?;
        let digest = log.as_ref().map_or(Hash::digest_bytes(&[]), |log| log.compute_hash().into());
        Ok(Self { log, digest, check })
    }
}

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
    /// Validates an operator's parameters. Without a choice of the task, `bundle` is `None`, and the ledger inserts the
    /// task that is active when it applies the command.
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

    pub fn get_task_revision(&self, bundle: Hash) -> Result<TaskRevision> {
        let revision = self.read_ledger(|ledger| ledger.get_task_revision(bundle))?;
        revision.ok_or_else(|| Error::from_missing_item(format!("task {bundle}")))
    }
}
