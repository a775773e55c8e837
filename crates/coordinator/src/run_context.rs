//! A run's parsed task and settings, and the reference files that this node loads for it.

use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use pessimist_check::ReferenceCheck;
use pessimist_learn::{Settings, UploadLayout};
use pessimist_ledger::{Hash, Queries, RunSpec};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::RunParameters;
use pessimist_round::get_upload_layout;
use pessimist_task::{Log, Task, import_reference_log, read_text_file};
use tokio::sync::OnceCell;

use crate::error::{Error, Result};
use crate::state::Coordinator;

pub struct RunContext {
    pub spec: RunSpec,
    pub task: Task,
    pub settings: Settings,
    pub layout: UploadLayout,
    task_directory: PathBuf,
    reference_log: OnceCell<Arc<ReferenceLog>>,
    reference_check: OnceCell<Arc<ReferenceCheck>>,
}

pub struct ReferenceLog {
    pub log: Option<Log>,
    /// Nodes build the same probes only if their digests are equal.
    pub digest: Hash,
}

fn parse_task(text: &str) -> Result<Task> {
    Task::parse_toml(text).map_err(|error| Error::from_invalid_input(format!("invalid task file: {error}")))
}

/// Returns the text of the task.toml that this node's administrator installed.
pub fn read_installed_task(task_directory: &Path) -> Result<String> {
    let path = task_directory.join("task.toml");
    read_text_file(&path).map_err(|error| Error::from_invalid_input(format!("cannot read {}: {error}", path.display())))
}

/// Validates an operator's parameters, and checks that this node can load the reference files that they name.
pub async fn create_run_spec(parameters: RunParameters, task_directory: &Path) -> Result<RunSpec> {
    let RunParameters { task_text, learner_settings, round_count, timing } = parameters;
    let task_text = task_text.map_or_else(|| read_installed_task(task_directory), Ok)?;
    let spec =
        pessimist_round::create_run_spec(task_text, learner_settings.as_deref().unwrap_or("{}"), round_count, timing)
            .map_err(Error::from_invalid_input)?;
    let context = Arc::new(RunContext::new(spec.clone(), task_directory)?);
    tokio::try_join!(context.get_reference_log(), context.get_reference_check())?;
    Ok(spec)
}

impl RunContext {
    fn new(spec: RunSpec, task_directory: &Path) -> Result<Self> {
        let task = parse_task(&spec.task_text)?;
        // Sites still read the description of a run of learner version 1, when they install its release.
        let settings = Settings::from_json(&spec.learner_settings)
            .or_else(|_| Settings::from_json(&Settings::migrate_version_1(&spec.learner_settings)?))
            .map_err(Error::from_invalid_input)?;
        Ok(Self {
            layout: get_upload_layout(&task, &settings),
            spec,
            task,
            settings,
            task_directory: task_directory.to_owned(),
            reference_log: OnceCell::new(),
            reference_check: OnceCell::new(),
        })
    }

    pub fn get_max_upload_bytes(&self) -> u64 {
        self.layout.get_max_byte_count() as u64
    }

    pub async fn get_reference_log(self: &Arc<Self>) -> Result<Arc<ReferenceLog>> {
        let context = self.clone();
        let load_log = || run_blocking(move || context.load_reference_log().map(Arc::new));
        self.reference_log.get_or_try_init(load_log).await.cloned()
    }

    /// An operator supplies the task's text, but only the node's administrator chooses what the node runs and reads.
    fn require_installed<T: PartialEq>(&self, key: &str, get_value: impl Fn(&Task) -> &T) -> Result<()> {
        let installed = read_installed_task(&self.task_directory).and_then(|text| parse_task(&text));
        if get_value(&installed?) == get_value(&self.task) {
            return Ok(());
        }
        Err(Error::from_invalid_input(format!(
            "{key} differs from that in the node's own task.toml; the administrator of each node must install the task"
        )))
    }

    fn load_reference_log(&self) -> Result<ReferenceLog> {
        let is_inside =
            |path: &Path| path.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir));
        if self.task.reference.log.as_ref().is_some_and(|path| !is_inside(path.as_ref())) {
            self.require_installed("reference.log", |task| &task.reference.log)?;
        }
        let log = import_reference_log(&self.task, &self.task_directory)
            .map_err(|error| Error::from_invalid_input(format!("cannot import the reference log: {error}")))?;
        Ok(ReferenceLog { digest: log.as_ref().map_or(Hash::digest_bytes(&[]), |log| log.compute_hash().into()), log })
    }

    pub async fn get_reference_check(self: &Arc<Self>) -> Result<Arc<ReferenceCheck>> {
        let context = self.clone();
        let create_check = move || {
            if context.task.reference.command.is_some() {
                context.require_installed("reference.command", |task| &task.reference.command)?;
            }
            let check = ReferenceCheck::from_task(&context.task, &context.task_directory);
            check.map(Arc::new).map_err(|error| Error::from_invalid_input(error.context("invalid reference check")))
        };
        self.reference_check.get_or_try_init(|| run_blocking(create_check)).await.cloned()
    }
}

impl Coordinator {
    pub async fn get_run_context(&self, run: u64) -> Result<Arc<RunContext>> {
        let epoch = self.read_ledger(|ledger| ledger.get_state())?.epoch;
        let load_context = async {
            let spec = self.read_ledger(|ledger| ledger.get_run_spec(run))?;
            let spec = spec.ok_or_else(|| Error::from_missing_item(format!("run {run}")))?;
            RunContext::new(spec, &self.config.task_directory).map(Arc::new)
        };
        self.run_contexts.get_or_load((epoch, run), load_context).await
    }
}
